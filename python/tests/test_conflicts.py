"""A 409 is doubted only where a call may have been made before."""

import os
import signal
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from known_issues import launch, stop
from support import Launcher, wait_for

RESERVATIONS = """
job, api = tarn.Job("reservations"), tarn.Http("http://127.0.0.1:{port}", int)
seats = job.source("in", int).key_by(lambda _: 0)
ask, finish = lambda it: tarn.Request.post(it, json=it), lambda _, it: getattr(it, "status", it)
seats.lookup(api, ask=ask, finish=finish, name="reserve", timeout=600).sink("out")
"""


@pytest.fixture
def seen() -> list[str]:
    return []


@pytest.fixture
def code(seen: list[str]) -> Iterator[str]:
    """A job whose service answers the first call for each seat with 409, and any other with 1.

    Seats from 100 on are taken: their first calls are not answered, and all others get 409.
    """
    ended = threading.Event()

    class Seats(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            is_taken, is_first = int(self.path[1:]) >= 100, self.path not in seen
            seen.append(self.path)
            if is_taken and is_first:
                ended.wait()
                return
            status = 409 if is_taken or is_first else 200
            self.wfile.write(b"HTTP/1.0 %d X\r\ncontent-length: 1\r\n\r\n1" % status)

    with ThreadingHTTPServer(("127.0.0.1", 0), Seats) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield RESERVATIONS.format(port=server.server_port)
        ended.set()
        server.shutdown()


def reserve(job: Launcher, seat: int) -> int:
    job.await_protection()
    job.send("in", seat)
    answer: int = job.values("out", seat)[-1]
    return answer


def crash(job: Launcher) -> None:
    rollbacks = (status := job.await_protection())["rollbacks"]
    for worker in status["workers"]:
        os.kill(worker["pid"], signal.SIGKILL)
    wait_for(lambda: job.status().get("rollbacks", 0) > rollbacks)


def test_a_conflict_is_final_for_a_record_that_comes_after_a_start_a_crash_or_a_stop(tmp_path: Path, code: str) -> None:
    with launch(tmp_path, code) as job:
        assert reserve(job, 1) == 409
        crash(job)
        assert reserve(job, 2) == 409
        stop(job)
    with launch(tmp_path, code) as job:
        assert reserve(job, 3) == 409


def test_a_conflict_is_doubted_after_an_import_until_the_job_has_stopped(tmp_path: Path, code: str) -> None:
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.tarn("savepoint", str(tmp_path / "saved"))
    with launch(tmp_path, code, "--dir", "moved", "--from", "saved") as job:
        assert reserve(job, 1) == 1
        stop(job)
    with launch(tmp_path, code, "--dir", "moved") as job:
        answer, status = reserve(job, 2), job.status()
        assert answer == 409 or status["takeovers"] or status["handovers"]


def test_a_true_conflict_of_a_call_that_a_crash_cut_off_is_tried_again_and_then_counts(
    tmp_path: Path, code: str, seen: list[str]
) -> None:
    """It cannot be told from the service's word that it is still working on the first attempt."""
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("in", 100)
        wait_for(lambda: seen)
        job.tarn("cancel")
    # Those waits use up no attempt, so only a whole timeout ends them.
    with launch(tmp_path, code.replace("timeout=600", "timeout=10, attempts_max=1")) as job:
        job.await_protection()
        assert job.values("out", 1) == [409]
        assert len(seen) >= 1 + 4
