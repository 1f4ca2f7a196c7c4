"""Open bugs of the PostgreSQL sink; see docs/known-issues.md."""

import json
import urllib.request
from pathlib import Path

import test_postgres
from known_issues import expect, known_issue, launch
from support import PATIENCE_S, wait_for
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
