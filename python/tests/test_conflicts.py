"""A 409 is doubted only where a call may have been made before."""

import os
import signal
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from known_issues import expect, known_issue, launch, stop
from support import Launcher, wait_for

RESERVATIONS = """
job, api = tarn.Job("reservations"), tarn.Http("http://127.0.0.1:{port}", int)
seats = job.source("in", int).key_by(lambda _: 0)
ask, finish = lambda it: tarn.Request.post(it, json=it), lambda _, it: getattr(it, "status", it)
seats.lookup(api, ask=ask, finish=finish, name="reserve", timeout=600).sink("out")
"""


@pytest.fixture
def code() -> Iterator[str]:
    """A job whose service answers the first call for each seat with 409, and any other with 1."""
    seen: set[str] = set()

    class Seats(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            status = 200 if self.path in seen else 409
            seen.add(self.path)
            self.wfile.write(b"HTTP/1.0 %d X\r\ncontent-length: 1\r\n\r\n1" % status)

    with ThreadingHTTPServer(("127.0.0.1", 0), Seats) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield RESERVATIONS.format(port=server.server_port)
        server.shutdown()


def reserve(job: Launcher, seat: int) -> tuple[int, bool]:
    """The answer, and whether any worker has been replaced."""
    job.await_protection()
    job.send("in", seat)
    answer, status = job.values("out", seat)[-1], job.status()
    return answer, any(status[it] for it in ("takeovers", "rollbacks", "handovers"))


def test_a_conflict_is_final_after_a_start_or_a_stop_and_is_doubted_after_a_crash(tmp_path: Path, code: str) -> None:
    for seat in 1, 2:
        with launch(tmp_path, code) as job:
            answer, has_moved = reserve(job, seat)
            assert answer == 409 or has_moved
            stop(job)
    with launch(tmp_path, code) as job:
        for worker in job.await_protection()["workers"]:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: job.status().get("rollbacks"))
        assert reserve(job, 3)[0] == 1


@known_issue("clients-405")
def test_a_conflict_is_final_for_a_record_that_was_sent_after_a_crash(tmp_path: Path, code: str) -> None:
    with launch(tmp_path, code) as job:
        for worker in job.await_protection()["workers"]:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: job.status().get("rollbacks"))
        expect(reserve(job, 1)[0], 409, symptom=1)
