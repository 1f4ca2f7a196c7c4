"""Runs a job inside a test: no servers, a clock that the test moves, and crashes.

With pytest, use the fixture `tarn_run`, which makes a `TestRun` and replays it in a fresh process when the test ends.
"""

import importlib
import json
import os
import pickle
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from types import TracebackType
from typing import Any, NamedTuple, Self, TypeVar, overload

from tarn import _json, _native, _sources
from tarn._native import JobFailed
from tarn._time import Duration, from_micros, to_timedelta
from tarn.formats import Changelog, Format, WithMetadata, format_of
from tarn.job import Job
from tarn.records import Envelope, Headers

__all__ = ["JobFailed", "Response", "TestRun"]

T = TypeVar("T")

PATIENCE_S = 60


def _engine(method: Callable[..., T], *arguments: Any) -> T:
    """Every call that may run a stage goes through here, so that `_ambient` can tell where the stage's frames end."""
    return method(*arguments)


class Response(NamedTuple):
    """What the caller of an endpoint gets: 200 with an answer or the fallback, or 400 or 409 with `{"error": ...}`."""

    status: int
    body: dict[str, Any]
    is_fallback: bool


class TestRun:
    """All of a job's tasks, each with a standby, on the test's own thread. Stages and state are those that a worker runs.

    `job` is a `Job` at the top of a module, or a function there that makes one, perhaps in a `functools.partial`.

    With `faults`, `step` injects cuts, crashes and rollbacks as `seed` decides, and replays every step at once. A stage
    that depends on anything but its record, its state and its context raises `JobFailed` the first time that it does.

    At the end of a `with` block the run is replayed in a fresh process.
    """

    __test__ = False

    def __init__(
        self, job: Job | Callable[[], Job], *, parallelism: int = 2, faults: bool = True, seed: int = 0
    ) -> None:
        self._given, self._settings = job, (parallelism, seed if faults else None)
        self._job = job if isinstance(job, Job) else job()
        self._code_changes = 0
        native = self._job._build()
        native.note_own_code(self._code_changes)
        self._job._warm_up()
        self._run = _native.TestRun(native, *self._settings)

    def send(self, stream: str, *records: object, key: str | bytes | None = None) -> None:
        """Adds records to an input stream, in its source's format. Bytes go as they are, and a changelog takes pairs.

        Records with the same key, or with none, keep their order.
        """
        format = self._format("read", stream)
        for record in records:
            if isinstance(record, Envelope):
                value = _encode(format.values if isinstance(format, WithMetadata) else format, record.value)
                self.send_message(
                    stream, value, key=record.key, headers=record.headers, timestamp_ms=record.timestamp_ms
                )
            elif isinstance(format, Changelog) and isinstance(record, tuple):
                self.send_message(stream, _encode(format.values, record[1]), key=_encode(format.keys, record[0]))
            else:
                self.send_message(
                    stream, _encode(format.values if isinstance(format, WithMetadata) else format, record), key=key
                )

    def send_message(
        self,
        stream: str,
        value: bytes | None,
        *,
        key: str | bytes | None = None,
        headers: Headers = (),
        timestamp_ms: int | None = None,
    ) -> None:
        """Adds a message as it is. A value of `None` makes a tombstone."""
        self._format("read", stream)
        self._run.send(stream, (key.encode() if isinstance(key, str) else key, value, list(headers), timestamp_ms))

    def request(self, endpoint: str, body: object) -> Response:
        """Does what a gateway does for `POST /serve/ENDPOINT`, and takes the steps that this needs. Bytes go as they are.

        It gives the fallback if the job has no answer by then. A job with lookups gets until the endpoint's deadline, by
        the real clock. If the answer waits for a timer, `advance` the test's clock and send a retry.
        """
        sent = body if isinstance(body, bytes) else _json.encode(body)
        status, text, is_fallback = _engine(self._run.request, endpoint, sent)
        return Response(status, json.loads(text), is_fallback)

    def step(self) -> None:
        """Takes whatever has been sent all the way through the job, unless it waits for something."""
        _engine(self._run.step)

    def step_until(self, stream: str, count: int) -> None:
        """Takes steps until `take` would give `count` records. Lookups call their real services, by the real clock."""
        deadline = time.monotonic() + PATIENCE_S
        self.step()
        while (written := self._run.written(stream)) < count:
            if time.monotonic() > deadline:
                raise TimeoutError(f'stream "{stream}" has {written} records after {PATIENCE_S} s, and not {count}')
            time.sleep(0.001)
            self.step()

    @overload
    def take(self, stream: str) -> list[Any]: ...
    @overload
    def take(self, stream: str, format: Format[T] | type[T]) -> list[T]: ...
    def take(self, stream: str, format: Any = Any) -> list[Any]:
        """Takes a step, and gives what has been written to a stream or table since the last call: by default, as JSON."""
        decode = format_of(format).decode
        return [None if message.value is None else decode(message.value) for message in self.take_messages(stream)]

    def take_messages(self, stream: str) -> list[Envelope[bytes]]:
        """Like `take`, but gives whole messages."""
        if stream not in (outputs := self._run.streams()[1]):
            raise LookupError(f'the job does not write "{stream}", but {outputs}')
        self.step()
        return [Envelope(*parts) for parts in self._run.take(stream)]

    @property
    def now(self) -> datetime:
        """The clock that the stages see, which starts in 2030."""
        return from_micros(self._run.now_us())

    def advance(self, duration: Duration) -> None:
        """Takes a step, and then moves the clock on. Nothing else moves it."""
        self.step()
        self._run.advance(to_timedelta(duration))

    def end_input(self) -> None:
        """Takes the watermark to the end of time, so that the next step closes every window."""
        self._run.end_input()

    def crash(self) -> None:
        """Loses every primary. Each standby takes over, replays the steps since the last cut, and goes on."""
        _engine(self._run.crash)

    def roll_back(self) -> None:
        """Takes a step that is never committed, and then loses every copy of every task."""
        _engine(self._run.roll_back)

    def cut(self) -> None:
        """Refreshes every standby, so that a crash replays only the steps after this."""
        self._run.cut()

    def counter(self, stage: str, name: str) -> int:
        """What a stage has counted under this name with `Context.count`, over all its tasks."""
        return self._run.counter(stage, name)

    def rows(self) -> int:
        """How many rows all state has. A test can tell by this that a job lets go of its state."""
        return self._run.rows()

    def restart_as(self, job: Job | Callable[[], Job], *, parallelism: int | None = None) -> None:
        """Stops as `tarn stop` would, and goes on as `job`. It fails where a real start would be refused."""
        self.step()
        self._code_changes += job is not self._given
        self._given, self._settings = job, (parallelism or self._settings[0], self._settings[1])
        self._job = job if isinstance(job, Job) else job()
        native = self._job._build()
        native.note_own_code(self._code_changes)
        self._job._warm_up()
        _engine(self._run.restart_as, native, self._settings[0])

    def replay_in_fresh_process(self) -> None:
        """Replays every step since the start or restart, as a standby would, and raises `JobFailed` if any differs.

        That process has another hash seed, another start time, and none of the globals that stages have changed.
        """
        request = pickle.dumps(sys.path) + pickle.dumps((self._reference(), self._settings, self._run.recording()))
        seed = "2" if os.environ.get("PYTHONHASHSEED") == "1" else "1"
        command = [sys.executable, "-c", "import tarn.testing; tarn.testing._replay()"]
        done = subprocess.run(
            command, input=request, env=os.environ | {"PYTHONHASHSEED": seed}, capture_output=True, check=False
        )
        if done.returncode:
            raise JobFailed(f"in a fresh process, {done.stderr.decode(errors='replace').strip()}")

    def close(self) -> None:
        """Deletes its files."""
        self._run.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        try:
            if error is None:
                self.replay_in_fresh_process()
        finally:
            self.close()

    def _format(self, verb: str, stream: str) -> Format[Any]:
        if (verb, stream) not in self._job._formats:
            raise LookupError(f'the job does not read "{stream}", but {self._run.streams()[0]}')
        return self._job._formats[verb, stream]

    def _reference(self) -> Any:
        """How another process can make the job: a function, or the names of a module and its variable."""
        if isinstance(self._given, Job):
            for module in _sources.own_modules().values():
                if names := [name for name, value in vars(module).items() if value is self._given]:
                    return (
                        Path(module.__file__ or "").stem if module.__name__ == "__main__" else module.__name__
                    ), names[0]
        else:
            try:
                pickle.dumps(self._given)
                return self._given
            except (pickle.PicklingError, AttributeError):
                pass
        raise TypeError(
            "a fresh process cannot find this job; define it, or the function that makes it, at the top of a module"
        )


def _encode(format: Format[Any], record: object) -> bytes | None:
    if record is None or isinstance(record, bytes):
        return record
    try:
        return format.encode(record)
    except NotImplementedError:
        raise TypeError(f"the format {type(format).__name__} has no encode, so send bytes") from None


def _replay() -> None:
    sys.path[:] = pickle.load(sys.stdin.buffer)
    reference, settings, recording = pickle.load(sys.stdin.buffer)
    job = getattr(importlib.import_module(reference[0]), reference[1]) if isinstance(reference, tuple) else reference()
    native = job._build()
    job._warm_up()
    run = _native.TestRun(native, *settings)
    try:
        _engine(run.check_recording, recording)
    except JobFailed as error:
        sys.exit(str(error))
    finally:
        run.close()
