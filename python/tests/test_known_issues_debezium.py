"""Open bugs of Debezium's format; see docs/known-issues.md."""

import json
from pathlib import Path

from known_issues import expect, known_issue, launch

JOB = """
job = tarn.Job("customers")
class Customer(tarn.Record):
    name: str
table = job.source("customers", tarn.Debezium(int, Customer, columns=""))
payments = job.source("payments", int).key_by(lambda it: it)
payments.join_table(table, lambda _, row: [row is not None], name="join").sink("out")
"""
NAME = "Zq8Xw3Vn5Kj7"


@known_issue("Debezium's copy")
def test_an_erasure_reaches_the_copy_that_debezium_keeps_of_a_row(tmp_path: Path) -> None:
    def is_in_a_checkpoint() -> bool:
        files = [it for it in (tmp_path / "saved").rglob("*") if it.is_file()]
        return any(NAME.encode() in it.read_bytes() for it in files)

    with launch(tmp_path, JOB, "--checkpoints", str(tmp_path / "saved"), "--checkpoint-interval", "1h") as job:
        job.await_protection()
        change = {"op": "c", "after": {"id": 7, "name": NAME}, "source": {"ts_ms": 0}}
        job.tarn("send", "customers", input=json.dumps({"key": '{"id": 7}', "value": change}))
        for count in range(1, 1000):
            job.send("payments", 7)
            if job.values("out", count)[-1] == [True]:
                break
        job.tarn("checkpoint")
        assert is_in_a_checkpoint()
        job.tarn("erase", "--key", "7", "--all-stages")
        expect(is_in_a_checkpoint(), False, symptom=True)
