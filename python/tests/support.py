"""Runs jobs as processes, under the installed wheel's `tarn` command."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

from tarn.testing import TestRun

T = TypeVar("T")
Start = Callable[..., TestRun]

ROOT = Path(__file__).resolve().parents[2]
EXAMPLES = ROOT / "examples/python"
JOBS = Path(__file__).parent / "jobs"
SERVERS = ROOT / "scripts/servers"
PROGRAMS = Path(sys.executable).parent
PATIENCE_S = 25


def wait_for(find: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline, "what the test waits for did not happen"
        time.sleep(0.05)
    return found


def reserve_port() -> socket.socket:
    """While this is open, a server may listen on its port, but no other socket is given that by chance."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Launcher:
    """`tarn run`, in `folder`."""

    def __init__(
        self,
        folder: Path,
        *words: object,
        flags: Iterable[str] = (),
        programs: Path = PROGRAMS,
        program: str = "python",
        workers: int = 3,
    ) -> None:
        self.reservation = reserve_port()
        address = f"127.0.0.1:{self.reservation.getsockname()[1]}"
        self.folder, self.log = folder, folder / "launcher.log"
        self.variables = os.environ | {"TARN_URL": f"http://{address}", "PATH": str(programs)}
        command = ["tarn", "run", "--workers", str(workers), "--http", address, *flags, "--", program, *map(str, words)]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, cwd=folder, env=self.variables, stdout=log, stderr=log)

    def __enter__(self) -> "Launcher":
        return self

    def __exit__(self, *_: object) -> None:
        # Its processes end when it does.
        self.process.kill()
        self.process.wait()
        self.reservation.close()
        print(self.log.read_text())

    def tarn(self, *words: str, input: str | None = None) -> str:
        done = subprocess.run(["tarn", *words], env=self.variables, input=input, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self) -> Any:
        done = subprocess.run(["tarn", "status", "--json"], env=self.variables, capture_output=True)
        return json.loads(done.stdout or "{}")

    def await_protection(self) -> Any:
        def protected() -> Any:
            assert self.process.poll() is None, "the launcher has ended"
            return status if (status := self.status()).get("protected") else None

        return wait_for(protected)

    def kill(self, number: int) -> None:
        """Returns once the worker's tasks have been taken over."""
        status = self.await_protection()
        busy = [it for it in status["workers"] if any(task["role"] == "primary" for task in it["tasks"])]
        os.kill(busy[number % len(busy)]["pid"], signal.SIGKILL)
        wait_for(lambda: self.status().get("takeovers", 0) > status["takeovers"])

    def send(self, stream: str, *values: object) -> None:
        self.tarn("send", stream, input="".join(json.dumps({"value": value}) + "\n" for value in values))

    def lines(self, stream: str, count: int) -> list[str]:
        return wait_for(
            lambda: it if len(it := self.tarn("tail", stream, "--no-follow").splitlines()) >= count else None
        )

    def values(self, stream: str, count: int) -> list[Any]:
        return [json.loads(line)["value"] for line in self.lines(stream, count)]


@contextlib.contextmanager
def server(kind: str, folder: Path, port: int, *options: str) -> Iterator[str]:
    """A real server, on nine ports from `port`. Gives its address."""
    command = [str(SERVERS), "start", kind, "--dir", str(folder)]
    try:
        yield subprocess.run(
            [*command, "--port", str(port), *options], check=True, stdout=subprocess.PIPE, text=True
        ).stdout.strip()
    finally:
        subprocess.run([command[0], "kill", *command[2:]])
