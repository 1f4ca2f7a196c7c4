"""A gateway that gets SIGTERM cuts no call."""

import contextlib
import http.client
import itertools
import json
import subprocess
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issues import launch
from support import PATIENCE_S, reserve_port, wait_for

SILENT = """
job = tarn.Job("silent")
job.serve("pay", dict, deadline=0.1).filter(lambda _: False).reply("pay")
"""


def metrics(port: int) -> list[str]:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as answer:
            return list(answer.read().decode().splitlines())
    except OSError:
        return []


@contextlib.contextmanager
def started(folder: Path) -> Iterator[tuple[subprocess.Popen[bytes], int]]:
    with launch(folder, SILENT) as job, reserve_port() as reservation:
        job.await_protection()
        port, local = reservation.getsockname()[1], (folder / "tarn-data/local").read_text().strip()
        command = ["python", "job.py", "gateway", "--local", local, "--http", f"127.0.0.1:{port}"]
        with subprocess.Popen(command, cwd=folder, env=job.variables) as gateway:
            try:
                wait_for(lambda: metrics(port))
                yield gateway, port
            finally:
                gateway.kill()


def connect(port: int) -> contextlib.closing[http.client.HTTPConnection]:
    return contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE_S))


def pay(connection: http.client.HTTPConnection, id: int, deadline: str) -> http.client.HTTPResponse:
    connection.request("POST", "/serve/pay", json.dumps({"id": id}), {"Tarn-Deadline": deadline})
    answer = connection.getresponse()
    answer.read()
    return answer


def test_a_gateway_that_leaves_answers_the_calls_that_it_has_taken(tmp_path: Path) -> None:
    with started(tmp_path) as (gateway, port), connect(port) as connection, ThreadPoolExecutor() as threads:
        call = threads.submit(pay, connection, 1, "15s")
        wait_for(lambda: any(it.startswith("tarn_serve_waiting") and it.endswith(" 1") for it in metrics(port)))
        gateway.terminate()
        assert call.result().getheader("Tarn-Fallback") and gateway.wait(PATIENCE_S) == 0


def test_a_busy_connection_is_told_to_close_and_an_idle_one_keeps_no_gateway(tmp_path: Path) -> None:
    with started(tmp_path) as (gateway, port), connect(port) as busy, connect(port) as idle:
        assert not pay(idle, 0, "100ms").will_close and not pay(busy, 1, "100ms").will_close
        gateway.terminate()
        assert any(pay(busy, id, "100ms").will_close for id in itertools.count(2))
        assert gateway.wait(PATIENCE_S) == 0
