"""Where the description of a job starts, and how a script runs it."""

import argparse
import asyncio
import functools
import inspect
import itertools
import os
import sys
from collections.abc import Callable, Iterable, Mapping
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, Literal, NoReturn, TypeVar, cast, overload

from tarn import (
    _ambient,
    _classes,
    _columns,
    _editing,
    _endpoints,
    _hints,
    _json,
    _keys,
    _native,
    _process,
    _sources,
    _vetting,
)
from tarn._initial import Initial, Migration
from tarn._spelling import KeyReader
from tarn._succession import Succession
from tarn._time import Duration, Time, to_micros, to_timedelta
from tarn.context import CONTEXT
from tarn.debezium import Debezium
from tarn.formats import Format, Json, Raw, format_of
from tarn.lookups import AsyncService, event_loop
from tarn.models import Model, NamedModel
from tarn.records import Change, Rejected
from tarn.stream import Stream

T = TypeVar("T")
K = TypeVar("K")
F = TypeVar("F", bound=Callable[[], Any])


class Job:
    """A graph of stages, from sources to sinks. Jobs that share servers must have different names.

    Raise `version` whenever a stage would give other output or keep other state than before.

    With `dead_letters`, a record on which a stage raises an exception is written to that stream, once, and its key's
    state is as if it had never come. Without, such a record stops the job. So does a message that its stream can never
    accept, such as one that is too large.

    `key_encoding` chooses the bytes of the keys that sinks write. With `"kafka"` they are those of Kafka's standard
    serializers. With `"little-endian"` an integer is eight little-endian bytes, and anything but text and bytes is JSON.
    The default is the first, except that a job which was first started by a release that had only the second keeps that.
    """

    def __init__(
        self,
        name: str,
        *,
        version: int = 0,
        dead_letters: str | None = None,
        key_encoding: Literal["kafka", "little-endian"] | None = None,
    ) -> None:
        self.name, self.version, self.dead_letters = name, version, dead_letters
        # The engine's job can be run only once, so this keeps the calls that make one. Each may use earlier results.
        self._calls: list[Callable[[_native.Job, list[Any]], Any]] = []
        self._functions: list[tuple[str, Callable[..., Any]]] = []
        self._names: set[str] = set()
        self._key_types: dict[str, Any] = {}
        # For stages that are erased by other keys than their own.
        self._erased_key_types: dict[str, Any] = {}
        self._key_checks: dict[str, _keys.StoredKeys] = {}
        # For each stage, the hint of what it keeps, and the value that this starts with.
        self._value_types: dict[str, tuple[Any, object]] = {}
        # For each stage, the hint that an upgrade holds its stored values against.
        self._value_checks: dict[str, Any] = {}
        # The same for the records that wait in it.
        self._record_checks: dict[str, Any] = {}
        # For each broadcast state, the hints of its keys and of its values.
        self._broadcast_types: dict[str, tuple[Any, Any]] = {}
        self._initial_states: dict[str, Initial] = {}
        self._default_versions: dict[str, int] = {}
        self._migrations: list[tuple[str, Migration]] = []
        self._formats: dict[tuple[str, str], Format[Any]] = {}
        # The outputs in which a record's `None` deletes a key.
        self._tombstone_sinks: list[str] = []
        self._orders = _endpoints.Orders()
        self._models: list[Model[object]] = []
        self._services: list[AsyncService] = []
        self._on_start: list[Callable[[], Any]] = []
        # The modules whose code describes it.
        self._authors = {_sources.caller()}
        if key_encoding is not None:
            self._add(lambda job, _: job.key_encoding(key_encoding))

    @overload
    def source(
        self,
        stream: str,
        format: Format[T] | type[T],
        *,
        name: str | None = None,
        start: str | None = None,
        time: str | Callable[[T], Time] | None = None,
        lag: Duration = 0,
        idle_after: Duration | None = None,
        ahead_at_most: Duration | None = None,
    ) -> Stream[T]: ...
    @overload
    def source(
        self, stream: str, format: Debezium[K, T], *, name: str | None = None, start: str | None = None
    ) -> Stream[tuple[K, T | None]]: ...
    @overload
    def source(
        self,
        stream: str,
        format: Debezium[K, T],
        *,
        name: str | None = None,
        start: str | None = None,
        time: Literal["time_us"],
        lag: Duration = 0,
        idle_after: Duration | None = None,
        ahead_at_most: Duration | None = None,
    ) -> Stream[Change[K, T]]: ...
    def source(
        self,
        stream: str,
        format: Any,
        *,
        name: str | None = None,
        start: str | None = None,
        time: Any = None,
        lag: Duration = 0,
        idle_after: Duration | None = None,
        ahead_at_most: Duration | None = None,
    ) -> Stream[Any]:
        """Reads `stream`. A type in place of a format means JSON of that type.

        A message that cannot be decoded is a dead letter, or else stops the job. A new source begins at `start`:
        `earliest`, `latest`, a time such as `2030-01-01T00:00:00Z`, `group:NAME` or `group:NAME,FALLBACK`.

        `time` is the field or function that gives a record's event time, as a `datetime` or in microseconds since 1970.
        What comes of the record keeps that time. The watermark follows `lag` behind, and does not wait for a partition
        that has had nothing new for `idle_after`. A record that would take the watermark further ahead of the clock than
        `ahead_at_most`, or else an hour, does not move it.

        A record whose time is a date in seconds or in milliseconds is a dead letter, or else stops the job, unless the
        job has `made_up_times`, or `ahead_at_most` is `timedelta.max`.
        """
        if isinstance(format, Debezium):
            if time not in (None, "time_us"):
                raise _native.PlanError('the time of a change from Debezium is its commit\'s, so give time="time_us"')
            timing = time and (_watermarks(lag, idle_after, ahead_at_most), Change)
            return self._debezium_source(self._note_source(name, stream, Raw(), start)[0], stream, format, timing)
        name, format = self._note_source(name, stream, format, start)
        if time is None:
            return Stream(
                self, self._add(lambda job, _: job.source(name, stream, format._reader())), format.record_type
            )
        get = _hints.field_getter(time, format.record_type) if isinstance(time, str) else time
        self._function(name, get)
        time_of: Any = (lambda record: to_micros(get(record)), [])
        watermarks = _watermarks(lag, idle_after, ahead_at_most)
        made = self._add(lambda job, _: job.timed_source(name, stream, format._timed_reader(time), time_of, watermarks))
        return Stream(self, made, format.record_type)

    def _debezium_source(self, name: str, stream: str, format: Debezium[Any, Any], timing: Any) -> Stream[Any]:
        self._names.update(f"{name}-{stage}" for stage in ("shard", "rows", "check"))
        self._key_types[f"{name}-rows"] = str
        self._erased_key_types[f"{name}-rows"] = format.key_type
        made = self._add(lambda job, _: job.debezium_source(name, stream, format._native, timing))
        return Stream(self, made, cast(Any, Change if timing else tuple)[format.key_type, Any])

    def source_with_rejects(
        self, stream: str, format: Format[T] | type[T], *, name: str | None = None, start: str | None = None
    ) -> tuple[Stream[T], Stream[Rejected]]:
        """Like `source`, but the messages that cannot be decoded come out as a second stream."""
        if isinstance(format, Debezium):
            raise _native.PlanError("a source of Debezium's changes has no rejects; give the job dead_letters")
        name, format = self._note_source(name, stream, format, start)
        records, rejects = self._add_pair(lambda job, _: job.source_with_rejects(name, stream, format._reader()))
        return Stream(self, records, format.record_type), Stream(self, rejects, Rejected)

    def serve(
        self,
        name: str,
        request: type[T],
        *,
        deadline: Duration | None = None,
        fallback: object = None,
        remember: Duration | None = None,
        id_field: str = "id",
        answered_by_streams: bool = False,
        order_by: str | None = None,
        unordered: bool = False,
    ) -> Stream[T]:
        """Serves `POST /serve/NAME`, and gives the requests. End their stream with `reply(name)`.

        A request is a JSON object whose `id_field` is a string or a number. One that does not fit the type `request` is
        refused, and never gets here. Each id comes through the stream once, and for the time `remember` (10 minutes)
        after it or its last retry, every retry gets the same answer.

        Requests come to their first keyed stage in the order in which they were stored. After `key_by("card")` that is
        each card's order. Where the key is a function or follows a `map`, all requests keep theirs, in one partition and
        one task. To spread those, give `order_by` the field of their JSON that decides the key, or say `unordered`.

        A caller who has no committed answer by the `deadline` (1 s) gets the fields of `fallback`, with the id and
        `"fallback": true`. No caller may stop the job, so unless it has `dead_letters`, the stages that requests reach
        write theirs to `JOB-failed`.

        An answer that comes of another source's record is a dead letter, since its id may equal a request's by chance.
        With `answered_by_streams` it answers that request, as when a request waits for a confirmation from a stream.
        """
        if unordered and order_by is not None:
            raise _native.PlanError(f'endpoint "{name}" has both order_by and unordered; take one of them out')
        format = self._formats["read", f"{name}-requests"] = Json(request)
        self._names.update(f"{name}-{stage}" for stage in ("read", "number", "admit", "dispatch", "reorder", "answer"))
        self._key_types |= {f"{name}-admit": str, f"{name}-answer": str}
        self._function(f"{name}-read", format.decode)
        waits, keeps = (None if it is None else to_timedelta(it) for it in (deadline, remember))
        endpoint = name, id_field, _json.encode({} if fallback is None else fallback), waits, keeps, answered_by_streams
        id_hint = _endpoints.id_hint(request, id_field)
        if id_type := _endpoints.rewriting_type(id_hint):
            self._key_checks[f"{name}-admit"] = _endpoints.StoredIds(name, id_hint)

        def serve(job: _native.Job, _: object) -> object:
            order = (order_by, not unordered) if unordered or order_by is not None else self._orders.of(name, request)
            return job.serve(endpoint, order, id_type, format._reader(), format._writer())

        index = self._add(serve)
        self._orders.note_endpoint(name, index)
        return Stream(self, index, request)

    def made_up_times(self) -> None:
        """Says that the job's event times are made up, as a test's or a simulation's are, and may be in early 1970.

        Event times count microseconds. Without this call, a record whose time is a date from March 1973 to 2099 in seconds
        or in milliseconds is a dead letter, or else stops the job. As microseconds, those times run from 100 seconds to 68
        minutes, and from 28 hours to 47 days. Sources, `features` and backfills all go by this.
        """
        self._add(lambda job, _: job.made_up_times())

    def model(self, path: str | os.PathLike[str], load: Callable[[Path], T], *, name: str | None = None) -> Model[T]:
        """Has each worker call `load(path)` as it starts. Processes whose files differ refuse each other.

        If it has a `name`, `tarn model set NAME FILE` replaces the file with no pause. Each worker then calls `load` on a
        copy of that file, on a thread of its own. A file for which it raises an exception is refused.
        """
        model = Model(Path(path), load) if name is None else NamedModel(Path(path), load, name)
        self._models.append(model)
        return model

    def on_start(self, function: F) -> F:
        """Has each worker call `function` before it joins. An `async def` runs on the lookups' event loop.

        Standbys start too, so this is the place to connect to a service: a takeover then need not wait for it.
        """
        self._on_start.append(function)
        return function

    def migrate(
        self, stage: str, convert: Callable[[Any], object], *, since: int, renamed: Mapping[str, type] | None = None
    ) -> None:
        """Says that the state of `stage` changed in version `since`. `convert` returns a key's new state, given its old.

        If the fields of a class `Card` have changed, keep the old class as `OldCard` or `CardV1`, and `convert` is given
        one of those. For any other name, say `renamed={"Card": Earlier}`.
        """
        self._function(stage, convert)
        find_class = _classes.finder_of_old(renamed or {})
        self._migrations.append((stage, Migration(since, convert, find_class)))
        # The engine refuses a stage that has no such state.
        none = Initial(stage, type(None))
        self._add(
            lambda job, _: job.migrate(stage, since, (convert, []), self._initial_states.get(stage, none), find_class)
        )

    def change_default(self, stage: str, *, since: int) -> None:
        """Says that the state of `stage` starts with other values from version `since` on.

        A key whose state equals the old start is not stored, so it gets the new values too. Without this, such a change is
        refused. Keep the call in later versions.
        """
        self._default_versions[stage] = max(since, self._default_versions.get(stage, 0))

    def rewrite_state(self, *, since: int) -> None:
        """Has the upgrade to version `since` convert every value at once, so that later versions can drop `migrate`."""
        self._add(lambda job, _: job.rewrite_state(since))

    def discard(self, stage: str, since: int) -> None:
        """Says that whatever `stage` kept before version `since` is not wanted."""
        self._add(lambda job, _: job.discard(stage, since))

    def kafka_oauth_tokens(self, provider: Callable[[], tuple[str, datetime | None]]) -> None:
        """Has `provider` make a token, and say when it expires, for `--kafka-option sasl.mechanism=OAUTHBEARER`."""

        def provide() -> tuple[str, float | None]:
            token, expiry = provider()
            return token, None if expiry is None else expiry.timestamp()

        self._add(lambda job, _: job.kafka_oauth_tokens(provide))

    def main(self) -> NoReturn:
        """Is the process that the command line asks for. Run the script with `tarn run -- python SCRIPT`."""
        _process.restart_if_unsafe()
        _process.serve(self, sys.argv[1:], {})

    def _note_source(
        self, name: str | None, stream: str, given: Format[T] | type[T], start: str | None
    ) -> tuple[str, Format[T]]:
        stage, format = name or f"read-{stream}", format_of(given)._beside(self._tombstone_sinks)
        self._names.add(stage)
        self._formats["read", stream] = format
        self._function(stage, format.decode)
        if start is not None:
            self._add(lambda job, _: job.starting_offsets(stage, start))
        return stage, format

    def _add(self, call: Callable[[_native.Job, list[Any]], Any]) -> int:
        self._authors.add(_sources.caller())
        self._calls.append(call)
        return len(self._calls) - 1

    def _add_pair(self, call: Callable[[_native.Job, list[Any]], Any]) -> tuple[int, int]:
        pair = self._add(call)
        return self._add(lambda _, made: made[pair][0]), self._add(lambda _, made: made[pair][1])

    def _name(self, given: str | None, function: object, kind: str, *, has_state: bool) -> str:
        """State is found by its stage's name, so only stages without any are numbered."""
        name = given or _hints.name_of(function)
        if has_state and name is None:
            raise _native.PlanError(f"a {kind} stage keeps state, which is found by its name; give it name=")
        if not has_state and given is None:
            first = name or kind
            names = itertools.chain([first], (f"{first}-{number}" for number in itertools.count(2)))
            name = next(it for it in names if it not in self._names)
        assert name is not None
        self._names.add(name)
        return name

    def _function(
        self, stage: str, function: Callable[..., Any], context_after: int | None = None
    ) -> tuple[Any, list[Any]]:
        """A function as the engine takes it: with the context, if it has a parameter after `context_after` others."""
        if inspect.iscoroutinefunction(function):
            raise _native.PlanError(f'stage "{stage}" is an async def, which a replay cannot repeat; use lookup')
        self._functions.append((stage, function))
        return function, [CONTEXT] if context_after is not None and _hints.takes_more(function, context_after) else []

    def _build(self) -> _native.Job:
        _sources.claim(self._authors)
        _sources.remember()
        _classes.prefer(_sources.reachable([*self._authors, *self._function_modules()]))
        _classes.settle()
        _ambient.guard()
        _ambient.rebind()
        if mistakes := [it for stage, function in self._functions for it in _vetting.mistakes(stage, function)]:
            raise _native.PlanError(f'job "{self.name}" cannot run: {"; and ".join(mistakes)}')
        hints = functools.partial(_columns.describe, self._key_types, self._value_types)
        succession = Succession(self.version, self._key_checks, self._value_checks, self._record_checks)
        parsers, checks = (
            (KeyReader(self._key_types | self._erased_key_types, self._key_checks), self._parse_value),
            (self._check_default, succession),
        )
        job = _native.Job(self.name, self.version, self.dead_letters, parsers, checks, hints)
        for model in self._models:
            if isinstance(model, NamedModel):
                job.add_model(model._native)
        made: list[Any] = []
        for call in self._calls:
            made.append(call(job, made))
        self._note_defaults(job)
        return job

    def _note_defaults(self, job: _native.Job) -> None:
        for stage, since in self._default_versions.items():
            if stage not in self._initial_states or not 1 <= since <= self.version:
                raise _native.PlanError(
                    f'the default of stage "{stage}" is said to change in version {since}; name a stage of process, and a '
                    f"version from 1 to the job's, which is {self.version}"
                )
        for stage, initial in self._initial_states.items():
            # Under another name, it is not compared with an earlier version's.
            ending = f" since version {self._default_versions[stage]}" if stage in self._default_versions else ""
            for path, value in initial.defaults():
                job.note_default(stage, path + ending, value)
            if initial.value is not None and not initial.is_fresh:
                job.describe_default(stage, initial.description())

    def _check_default(self, stage: str, version: int, former: bytes) -> str | None:
        """See `Interpreter::check_default`."""
        if stage not in self._initial_states or self._default_versions.get(stage, 0) > version:
            return None
        migrations = [it for name, it in self._migrations if name == stage and it.since > version]
        change = self._initial_states[stage].change_from(former, sorted(migrations, key=lambda it: it.since))
        return change and (
            f"its default may have changed ({change}). A key that has the old defaults is not stored, so it would get "
            f'the new ones; put them back, or if that is wanted say job.change_default("{stage}", since={self.version})'
        )

    def _function_modules(self) -> set[str]:
        return {_hints.module_of(function) for _, function in self._functions}

    def _warm_up(self) -> None:
        for model in self._models:
            _ = model.value
        for service in self._services:
            service.start()
        for function in self._on_start:
            if asyncio.iscoroutine(result := function()):
                asyncio.run_coroutine_threadsafe(result, event_loop()).result()
        _classes.settle()

    def _parse_value(self, stage: str, collection: str | None, is_map_key: bool, given: str) -> object:
        """See `Interpreter::parse_value`."""
        if collection is not None:
            return _editing.parse_state(given, _editing.element_type(collection, is_map_key), None)
        if stage in self._broadcast_types:
            return _editing.parse_state(given, self._broadcast_types[stage][1], None)
        return _editing.parse_state(given, *self._value_types[stage])


def _watermarks(
    lag: Duration, idle_after: Duration | None, ahead_at_most: Duration | None
) -> tuple[timedelta, timedelta | None, timedelta | None]:
    idle, ahead = (None if it is None else to_timedelta(it) for it in (idle_after, ahead_at_most))
    return to_timedelta(lag), idle, ahead


def main(
    describe: Callable[[argparse.Namespace], Job], parser: argparse.ArgumentParser, *, per_process: Iterable[str] = ()
) -> NoReturn:
    """Like `Job.main`, for a job that has arguments of its own. They may stand on either side of Tarn's.

    A process with other values than the running job's is refused, but for the flags in `per_process`, which must change
    no output and no state, except through the answers to lookups.
    """
    _process.restart_if_unsafe()
    parser.allow_abbrev = False
    arguments, words = parser.parse_known_args()
    shared = {f"--{name.replace('_', '-')}": repr(value) for name, value in vars(arguments).items()}
    for flag in per_process:
        if shared.pop(flag, None) is None:
            parser.error(f'there is no argument "{flag}" to be per-process; write the flag with its dashes')
    _process.serve(describe(arguments), words, shared)
