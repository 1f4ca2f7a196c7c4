"""Bugs of tables from Debezium. Those that are marked are open; see docs/known-issues.md."""

import json
import subprocess
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
import tarn
from known_issues import expect, known_issue, launch, no_failure, running, script, settled, stop
from support import PROGRAMS, Launcher, wait_for
from tarn.testing import JobFailed

CODE = """
class Row(tarn.Record):
    name: str
job = tarn.Job("customers")
table = job.source("in", tarn.Debezium(int, Row, columns=""), name="table")
def look_up(_: int, row: Row | None):
    return [row and row.name]
job.source("asks", int).key_by(lambda it: it).join_table(table, look_up, name="join").sink("out")
"""
ONE_PARTITION = "--partitions=1"
MARK = 99
UNCHANGED = "__debezium_unavailable_value"


def change(op: str, id: int, lsn: int, name: str = "", table: str = "customers") -> dict[str, Any]:
    source = {"connector": "postgresql", "table": table, "ts_us": 1_700_000_000_000_000 + lsn, "lsn": lsn}
    value = {"op": op, "after": {"id": id, "name": name} if op in "rcu" else None, "source": source}
    return {"value": value} | ({} if op == "t" else {"key": json.dumps({"id": id})})


def name_of(job: Launcher, id: int) -> Any:
    count = len(job.tarn("tail", "out", "--no-follow").splitlines())
    job.send("asks", id)
    return job.values("out", count + 1)[count][0]


def follow(job: Launcher, *changes: dict[str, Any]) -> None:
    """Returns once the join has had them. With one partition and one task, nothing passes them."""
    job.await_protection()
    job.tarn("send", "in", input="".join(json.dumps(it) + "\n" for it in [*changes, change("c", MARK, 99, "mark")]))
    wait_for(lambda: name_of(job, MARK))


def test_a_batch_that_is_written_twice_leaves_a_snapshots_row_updated(tmp_path: Path) -> None:
    batch = [change("r", 1, 1, "trusted"), change("u", 1, 2, "barred")]
    with launch(tmp_path, CODE, ONE_PARTITION) as job:
        follow(job, *batch, *batch)
        assert name_of(job, 1) == "barred"


def rows_of(row: type, columns: str, *changes: dict[str, Any]) -> list[Any]:
    job = tarn.Job("customers")
    job.source("in", tarn.Debezium(int, row, columns=columns)).sink("out")
    headers = [("__debezium.context.connectorName", b"postgresql")]
    with running(job) as run:
        for it in changes:
            run.send_message("in", json.dumps(it["value"]).encode(), key=it["key"], headers=headers)
        return [row for _, row in run.take("out")]


class Named(tarn.Record):
    name: str


def test_an_update_that_brings_a_row_into_a_publication_gives_no_placeholder() -> None:
    with pytest.raises(JobFailed, match="REPLICA IDENTITY FULL"):
        rows_of(Named, "", change("c", 1, 1, UNCHANGED))


@known_issue("tables-703")
def test_one_tables_truncation_spares_the_exported_rows_of_another(tmp_path: Path) -> None:
    (tmp_path / "in.csv").write_text("id,name\n1,north\n2,south\n")
    flags = ["--input=in=in.csv", "--key=in=id", "--save=warm"]
    program = [PROGRAMS / "python", script(tmp_path, CODE)]
    subprocess.run([PROGRAMS / "tarn", "backfill", *flags, "--", *program], cwd=tmp_path, check=True)
    with launch(tmp_path, CODE, ONE_PARTITION, "--from=warm") as job:
        follow(job, change("u", 2, 1, "south", table="south"), change("t", 0, 2, table="south"))
        assert name_of(job, 2) is None
        expect(name_of(job, 1), "north", symptom=None)


@known_issue("tables-704")
def test_a_truncation_reaches_the_rows_from_before_its_table_was_renamed(tmp_path: Path) -> None:
    with launch(tmp_path, CODE, ONE_PARTITION) as job:
        follow(job, change("c", 1, 1, "ann", table="clients"), change("t", 0, 2))
        expect(name_of(job, 1), None, symptom="ann")


@known_issue("tables-705")
def test_a_truncation_reaches_imported_rows(tmp_path: Path) -> None:
    pd.DataFrame({"key": [1, 2], "name": ["ann", "bob"]}).to_parquet(tmp_path / "rows.parquet")
    with launch(tmp_path, CODE, ONE_PARTITION, "--import=join=rows.parquet") as job:
        follow(job, change("u", 2, 1, "bob"), change("t", 0, 2))
        assert name_of(job, 2) is None
        expect(name_of(job, 1), None, symptom="ann")


@known_issue("tables-706")
def test_no_table_behind_a_stage_with_state_is_filled_from_a_topic_that_has_lost_its_start(tmp_path: Path) -> None:
    stage = 'table = table.key_by(lambda it: it[0]).process(lambda it, _: it, state=list, name="between")\n'
    code = CODE.replace("def look_up", stage + "def look_up")
    with launch(tmp_path, code, ONE_PARTITION, "--retention=1s", "--checkpoint-interval=1s") as job:
        job.await_protection()
        job.tarn("send", "in", input=json.dumps(change("c", 1, 1, "quiet")))
        wait_for(lambda: not job.tarn("tail", "in", "--no-follow"))
        stop(job)
    discards = 'job.discard("table", since=1); job.discard("join", since=1)'
    with launch(tmp_path, code.replace('"customers"', '"customers", version=1') + discards, ONE_PARTITION) as job:
        why = settled(job)
        expect("has lost all before offset" in why if why else "started", True, symptom="started")


@known_issue("tables-707")
def test_a_source_that_is_sent_back_passes_a_deleted_rows_update(tmp_path: Path) -> None:
    early = change("c", 1, 1, "large") | {"timestamp_ms": 1_700_000_000_000}
    code = CODE + 'table.sink("seen")'
    with launch(tmp_path, code, ONE_PARTITION) as job:
        follow(job, early, change("u", 1, 2, UNCHANGED), change("d", 1, 3))
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait()
    with launch(tmp_path, code, ONE_PARTITION, "--from=saved", "--yes", "--start-at=in=2024-01-01T00:00:00Z") as job:

        def outcome() -> str | None:
            status = job.status()
            if "the job has no earlier row" in (status.get("error") or ""):
                return "failed"
            has_passed = status.get("protected") and job.tarn("tail", "seen", "--no-follow").count("mark") > 1
            return "passed" if has_passed else None

        expect(wait_for(outcome), "passed", symptom="failed")


class Credit(tarn.Record):
    credit: Decimal | None


@known_issue("tables-708")
def test_a_small_decimal_of_a_wide_row_can_be_set_to_null() -> None:
    changes = [change("c", 1, 1), change("u", 1, 2)]
    # The first is 5. PostgreSQL stores this row in 680 bytes.
    for it, credit in zip(changes, ["RWORgkT0AAA=", None], strict=True):
        it["value"]["after"] = {"credit": credit} | {f"at{n}": "2025-01-01T00:00:00.123456Z" for n in range(80)}
    with no_failure(symptom="the large column `credit` has become null"):
        assert rows_of(Credit, "credit numeric(38, 18)", *changes)[-1] == {"credit": None}


@known_issue("tables-709")
def test_a_listed_column_may_have_been_added_to_a_table_that_is_read_as_dictionaries() -> None:
    changes = [change("c", 1, 1, "ann"), change("u", 1, 2, "ann")]
    changes[1]["value"]["after"]["born"] = 7305
    with no_failure(symptom="has the listed column `born`"):
        assert rows_of(dict, "born date", *changes)[-1]["born"] == "1990-01-01"
