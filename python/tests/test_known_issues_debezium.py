"""Open bugs of Debezium's format; see docs/known-issues.md."""

import json
from pathlib import Path

import known_issues
import pandas as pd
import tarn
import test_debezium_rows as rows
import test_debezium_tables as by_hand
from known_issues import expect, known_issue, running
from support import wait_for
from test_debezium_erasure import IN_PYTHON, change, launch


@known_issue("an erased row's update")
def test_a_job_outlasts_an_erased_rows_update_that_leaves_out_a_large_column(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text(IN_PYTHON)
    with launch(tmp_path, "job.py", program="python") as job:
        job.await_protection()
        job.tarn("send", "c", input=change("c", 7, 1))
        job.values("names", 1)
        job.tarn("erase", "--all-stages", "--key=7")
        job.tarn("send", "c", input=change("u", 7, 2, "__debezium_unavailable_value"))

        def outcome() -> str | None:
            if "has left out the large column" in (job.status().get("error") or ""):
                return "failed"
            return "running" if len(job.values("names", 1)) > 1 else None

        expect(wait_for(outcome), "running", symptom="failed")


@known_issue("tables-705")
def test_a_truncation_reaches_imported_rows(tmp_path: Path) -> None:
    pd.DataFrame({"key": [1, 2], "name": ["ann", "bob"]}).to_parquet(tmp_path / "rows.parquet")
    with known_issues.launch(tmp_path, by_hand.CODE, by_hand.ONE_PARTITION, "--import=join=rows.parquet") as job:
        by_hand.follow(job, by_hand.change("u", 2, 1, "bob"), by_hand.change("t", 0, 2))
        assert by_hand.name_of(job, 2) is None
        expect(by_hand.name_of(job, 1), None, symptom="ann")


@known_issue("a rename among several tables")
def test_a_truncation_reaches_the_rows_of_a_renamed_table_that_shares_its_topic() -> None:
    job = tarn.Job("customers")
    job.source("in", tarn.Debezium(int, by_hand.Named, columns="", tables="several")).sink("out")
    with running(job) as run:
        for it in by_hand.change("c", 1, 1, "ann", table="clients"), by_hand.change("t", 0, 2):
            run.send_message("in", json.dumps(it["value"]).encode(), key=it.get("key"))
        expect(run.take("out")[-1], [1, None], symptom=[1, {"name": "ann"}])


@known_issue("clients-802")
def test_a_blocking_snapshot_releases_no_record_before_the_commits_that_it_has_passed() -> None:
    job = tarn.Job("customers")
    table = job.source("in", tarn.Debezium(int, rows.Customer, columns=""), time="time_us", lag=5)
    payments = job.source("payments", rows.Payment, time="at_us", lag=0).key_by("customer")
    checked, _ = payments.join_as_of(table, rows.is_blocked, history=0, name="check")
    checked.sink("out")
    with running(job) as run:
        run.send("payments", *({"customer": 1, "at_us": rows.START_US + second * 10**6} for second in [3, 200]))
        rows.send(run, "c", 1, blocked=False)
        rows.send(run, "r", 60, blocked=True)
        early = run.take("out")
        rows.send(run, "u", 2, blocked=True)
        rows.send(run, "c", 100, {"id": 2}, blocked=False)
        expect(early + run.take("out"), [True], symptom=[False])
