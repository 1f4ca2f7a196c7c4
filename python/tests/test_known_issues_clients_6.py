"""Open bugs of the PostgreSQL sink and the gateways; see docs/known-issues.md."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import test_postgres
from known_issues import expect, known_issue, launch
from support import PATIENCE_S, reserve_port, wait_for
from test_postgres import create

address = test_postgres.address


def pay(url: str, body: object, deadline: str) -> str:
    request = urllib.request.Request(f"{url}/serve/pay", json.dumps(body).encode(), {"Tarn-Deadline": deadline})
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return "fallback" if answer.headers.get("Tarn-Fallback") else "answer"
    except ConnectionError:
        return "cut"


AUDITED = """
job = tarn.Job("audited")
requests = job.serve("pay", dict)
requests.reply("pay")
requests.sink_to_table("t")
"""


@known_issue("clients-602")
def test_a_request_with_a_field_that_is_no_column_does_not_stop_the_job(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int, it int)")
    with launch(tmp_path, AUDITED, "--postgres", database.url) as job:
        job.await_protection()
        pay(job.variables["TARN_URL"], {"id": 1, "xmin": 1}, "100ms")
        pay(job.variables["TARN_URL"], {"id": 2, "it": 2}, "100ms")
        outcome = wait_for(lambda: job.status().get("error") or ("2" in database.values() and "written"))
    expect(str(outcome).partition(";")[0], "written", symptom='table t has no column "xmin"')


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
