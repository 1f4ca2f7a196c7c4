"""Open bugs of the gateways; see docs/known-issues.md."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issues import expect, known_issue, launch
from support import PATIENCE_S, reserve_port, wait_for


def pay(url: str, body: object, deadline: str) -> str:
    request = urllib.request.Request(f"{url}/serve/pay", json.dumps(body).encode(), {"Tarn-Deadline": deadline})
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return "fallback" if answer.headers.get("Tarn-Fallback") else "answer"
    except ConnectionError:
        return "cut"


SILENT = """
job = tarn.Job("silent")
job.serve("pay", dict, deadline=0.1).filter(lambda _: False).reply("pay")
"""


def metrics(url: str) -> list[str]:
    try:
        with urllib.request.urlopen(f"{url}/metrics") as answer:
            return list(answer.read().decode().splitlines())
    except OSError:
        return []


@known_issue("clients-606")
def test_a_gateway_that_leaves_answers_the_calls_that_it_has_taken(tmp_path: Path) -> None:
    with launch(tmp_path, SILENT) as job, reserve_port() as reservation, ThreadPoolExecutor() as threads:
        job.await_protection()
        port, local = reservation.getsockname()[1], (tmp_path / "tarn-data/local").read_text().strip()
        url = f"http://127.0.0.1:{port}"
        command = ["python", "job.py", "gateway", "--local", local, "--http", f"127.0.0.1:{port}"]
        with subprocess.Popen(command, cwd=tmp_path, env=job.variables) as gateway:
            try:
                wait_for(lambda: metrics(url))
                call = threads.submit(pay, url, {"id": 1}, "15s")
                wait_for(lambda: any(it.startswith("tarn_serve_waiting") and it.endswith(" 1") for it in metrics(url)))
                gateway.terminate()
                expect(call.result(), "fallback", symptom="cut")
            finally:
                gateway.kill()
