"""What a gateway tells a caller is true of that caller's own try."""

import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import JOBS, Launcher, reserve_port, wait_for

JOB = JOBS / "tills.py"
FLAGS = ["--disk-reserve", "1MiB", "--silence", "30s"]


def pay(url: str, id: int, cents: int, deadline: str) -> object:
    """The kind of fallback, or else the status."""
    body = json.dumps({"id": id, "cents": cents}).encode()
    request = urllib.request.Request(f"{url}/serve/pay", body, {"Tarn-Deadline": deadline})
    try:
        with urllib.request.urlopen(request) as answer:
            return answer.headers.get("Tarn-Fallback", answer.status)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return refusal.code
    except urllib.error.URLError:
        return None


@contextlib.contextmanager
def paused(job: Launcher) -> Iterator[None]:
    pids = [it["pid"] for it in job.await_protection()["workers"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_a_try_that_is_scored_does_not_get_the_refusal_of_an_earlier_one(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOB, flags=FLAGS) as job, ThreadPoolExecutor() as threads:
        job.await_protection()
        url = job.variables["TARN_URL"]
        assert pay(url, 1, 100, "20s") == 200
        with paused(job):
            assert pay(url, 1, 999, "5s") == "stored"
            retry = threads.submit(pay, url, 1, 999, "20s")
            time.sleep(0.5)
        assert retry.result() == 200


def test_a_gateway_promises_no_scoring_until_it_knows_that_its_clock_is_not_behind(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOB, flags=FLAGS) as job, reserve_port() as reservation:
        job.await_protection()
        address, local = f"127.0.0.1:{reservation.getsockname()[1]}", (tmp_path / "tarn-data/local").read_text().strip()
        url, command = f"http://{address}", ["python", str(JOB), "gateway", "--local", local, "--http", address]
        with subprocess.Popen(command, env=job.variables) as gateway:
            try:
                with paused(job):
                    assert wait_for(lambda: pay(url, 1, 100, "2s")) == "unconfirmed"
                assert pay(url, 1, 100, "20s") == 200
                with paused(job):
                    wait_for(lambda: pay(url, 2, 100, "1s") == "stored")
            finally:
                gateway.kill()
