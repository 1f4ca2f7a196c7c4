"""A write outlasts an outage of Tarn's own, and an earlier run's attempt under the same key."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import duckdb
from known_issues import launch, script
from support import PROGRAMS, wait_for

CHARGES = """
job, api = tarn.Job("charges"), tarn.Http("http://127.0.0.1:{port}", int)
def finish(_, outcome):
    return -1 if outcome is tarn.TIMED_OUT else getattr(outcome, "status", outcome)
payments = job.source("in", int).key_by(lambda it: it)
ask = lambda it: tarn.Request.post(json=it)
payments.lookup(api, id=int, ask=ask, finish=finish, name="pay", timeout=600).sink("out")
"""


@contextlib.contextmanager
def bank(status_of: Callable[[int], int]) -> Iterator[tuple[str, list[tuple[str, int]]]]:
    """Gives a job's code, and each attempt's key and request. `status_of` is told how many attempts came before."""
    seen: list[tuple[str, int]] = []

    class Bank(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request, before = json.loads(self.rfile.read(int(self.headers["content-length"]))), len(seen)
            seen.append((self.headers["idempotency-key"], request))
            status = status_of(before)
            with contextlib.suppress(OSError):
                self.wfile.write(b"HTTP/1.0 %d X\r\ncontent-length: 1\r\n\r\n1" % status)

    with ThreadingHTTPServer(("127.0.0.1", 0), Bank) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield CHARGES.format(port=server.server_port), seen
        finally:
            server.shutdown()


def test_a_backfill_that_is_run_again_doubts_a_conflict_with_its_earlier_run(tmp_path: Path) -> None:
    """The bank is at work on the first attempt until it has answered the second with 409."""
    is_done = threading.Event()

    def status_of(before: int) -> int:
        if before == 1:
            is_done.set()
            return 409
        is_done.wait()
        return 200

    (tmp_path / "in.jsonl").write_text("1\n")
    flags = ["--allow-writes=pay", "--input=in=in.jsonl", "--output=out=out", "--parallelism=1"]
    with bank(status_of) as (code, seen):
        command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", sys.executable, str(script(tmp_path, code))]
        with subprocess.Popen(command, cwd=tmp_path) as first:
            try:
                wait_for(lambda: seen)
            finally:
                first.terminate()
        subprocess.run(command, cwd=tmp_path, check=True)
    assert len(set(seen)) == 1
    [(outcome,)] = duckdb.execute(f"SELECT value FROM '{tmp_path}/out/*.parquet'").fetchall()
    assert int(outcome) == 1


def test_a_write_does_not_time_out_while_its_retry_waits_for_the_lease(tmp_path: Path) -> None:
    """The bank loses its first answer while the leader is paused, and would answer any other attempt at once."""
    leaders: list[int] = []

    def tell_leaders(number: int) -> None:
        for pid in leaders:
            os.kill(pid, number)

    def status_of(before: int) -> int:
        if before:
            return 200
        tell_leaders(signal.SIGSTOP)
        # The bank takes longer than the lease lasts. The leader stays away until the call's timeout has passed.
        time.sleep(2)
        threading.Timer(4, tell_leaders, [signal.SIGCONT]).start()
        return 503

    with bank(status_of) as (code, _), launch(tmp_path, code.replace("timeout=600", "timeout=4")) as job:
        job.await_protection()
        children = subprocess.check_output(["ps", "-ww", "-o", "pid=,args=", f"--ppid={job.process.pid}"], text=True)
        leaders += [int(line.split()[0]) for line in children.splitlines() if "coordinator" in line.split()]
        assert leaders
        job.send("in", 1)
        assert job.values("out", 1) == [1]
