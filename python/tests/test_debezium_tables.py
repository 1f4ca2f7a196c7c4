"""Tables from Debezium whose messages are made by hand: truncations, lost starts, and messages that are read again."""

import json
import subprocess
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
import tarn
from known_issues import launch, running, script, settled, stop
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


def truncating(job: Launcher, *changes: dict[str, Any]) -> Any:
    """The name that key 1 has after them, or the start of what the job says as it stops."""
    job.await_protection()
    job.tarn("send", "in", input="".join(json.dumps(it) + "\n" for it in [*changes, change("c", MARK, 99, "mark")]))
    seen = wait_for(lambda: job.status().get("error") or "mark" in job.tarn("tail", "seen", "--no-follow"))
    if isinstance(seen, str):
        return next((it for it in ['tables="one"', "snapshot to a new topic"] if it in seen), seen)
    wait_for(lambda: name_of(job, MARK))
    return name_of(job, 1)


def saying(tables: str | None) -> str:
    return CODE.replace('columns=""', f'columns="", tables={tables!r}') + 'table.sink("seen")'


@pytest.mark.parametrize(
    ("table", "tables", "expected"),
    [
        ("south", None, 'tables="one"'),
        ("south", "one", None),
        ("south", "several", "snapshot to a new topic"),
        # The topic is named for this table, so nothing has been routed.
        ("in", None, None),
    ],
)
def test_a_truncation_deletes_an_exported_row_only_if_that_is_of_its_table(
    tmp_path: Path, table: str, tables: str | None, expected: str | None
) -> None:
    (tmp_path / "in.csv").write_text("id,name\n1,north\n2,south\n")
    flags = ["--input=in=in.csv", "--key=in=id", "--save=warm"]
    program = [PROGRAMS / "python", script(tmp_path, saying(tables))]
    subprocess.run([PROGRAMS / "tarn", "backfill", *flags, "--", *program], cwd=tmp_path, check=True)
    with launch(tmp_path, saying(tables), ONE_PARTITION, "--from=warm") as job:
        assert truncating(job, change("u", 2, 1, "south", table=table), change("t", 0, 2, table=table)) == expected


@pytest.mark.parametrize(("tables", "expected"), [("one", None), ("several", "ann")])
def test_a_job_that_a_truncation_has_stopped_goes_on_once_it_says_which_tables_its_topic_has(
    tmp_path: Path, tables: str, expected: str | None
) -> None:
    with launch(tmp_path, saying(None), ONE_PARTITION) as job:
        assert truncating(job, change("c", 1, 1, "ann", table="clients"), change("t", 0, 2)) == 'tables="one"'
    with launch(tmp_path, saying(tables), ONE_PARTITION) as job:
        job.await_protection()
        wait_for(lambda: name_of(job, MARK))
        assert name_of(job, 1) == expected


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
        assert "has lost all before offset" in (settled(job) or "started")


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

        assert wait_for(outcome) == "passed"


class Credit(tarn.Record):
    credit: Decimal | None


def test_a_small_decimal_of_a_wide_row_can_be_set_to_null() -> None:
    changes = [change("c", 1, 1), change("u", 1, 2)]
    # The first is 5. PostgreSQL stores this row in 680 bytes.
    for it, credit in zip(changes, ["RWORgkT0AAA=", None], strict=True):
        it["value"]["after"] = {"credit": credit} | {f"at{n}": "2025-01-01T00:00:00.123456Z" for n in range(80)}
    assert rows_of(Credit, "credit numeric(38, 18)", *changes)[-1] == {"credit": None}


def test_a_listed_column_may_have_been_added_to_a_table_that_is_read_as_dictionaries() -> None:
    changes = [change("c", 1, 1, "ann"), change("u", 1, 2, "ann")]
    changes[1]["value"]["after"]["born"] = 7305
    # It could be a misspelling of `id`.
    with pytest.raises(JobFailed, match="the word `added`"):
        rows_of(dict, "born date", *changes)
    assert rows_of(dict, "born date added", *changes)[-1]["born"] == "1990-01-01"
