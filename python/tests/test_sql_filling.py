"""What an upgrade starts empty in a SQL job gives no partial value, unless the job has asked for those."""

import json
import subprocess
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
import test_sql
from sql_oracle.cases import Rehearsal
from support import PROGRAMS, Launcher, wait_for

rehearsal = test_sql.rehearsal

TABLES = """CREATE TABLE t (id BIGINT, card BIGINT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '5' SECOND);
CREATE TABLE seen (id BIGINT); INSERT INTO seen SELECT id FROM t; CREATE TABLE o (id BIGINT, n BIGINT);
"""
PARTIAL = "SET while_filling = 'partial';"
RANGE = "OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '30' SECOND PRECEDING)"
MINUTES = "INSERT INTO o SELECT minute(date_trunc('minute', at)), {} FROM {} GROUP BY date_trunc('minute', at);".format


def row(id: int) -> dict[str, object]:
    """They are ten seconds apart."""
    return {"id": id, "card": 1, "at": str(datetime(2024, 1, 1) + timedelta(seconds=10 * id))}


def written(rehearsal: Rehearsal, *versions: tuple[str, range]) -> Any:
    """Each version is sent its rows. Gives the refusal, or what all have written."""
    orders: list[Any] = []
    for index, (sql, ids) in enumerate(versions):
        version = {"sql": TABLES + sql, "parallelism": 1 + index % 2}
        orders.append({"restart": version} if index else {"start": version | {"seed": 1}})
        # A row without an id moves the watermark of each partition.
        for id in ids:
            ticks = [["t", str(key), json.dumps({"at": row(id)["at"]})] for key in range(9)]
            orders.append({"send": [["t", "", json.dumps(row(id))], *ticks]})
    reply = rehearsal.run([*orders, "end"])
    rows = map(json.loads, reply.get("outputs", {}).get("o", []))
    return reply.get("error") or {it["id"]: it["n"] for it in rows if it["id"] is not None}


@pytest.mark.parametrize(
    ("column", "first_whole", "whole", "first_partial"),
    [
        (f"count(*) {RANGE}", 7, 4, 1),
        ("count(*) OVER (PARTITION BY card ORDER BY at ROWS 2 PRECEDING)", 6, 3, 1),
        ("id - lag(id, 2) OVER (PARTITION BY card ORDER BY at)", 6, 2, None),
        ("row_number() OVER (PARTITION BY card, date_trunc('minute', at) ORDER BY at) - id % 6", 6, 1, -3),
        ("count(*) OVER (PARTITION BY card, date_trunc('minute', at) ORDER BY at) - id % 6", 6, 1, -3),
    ],
)
def test_a_new_frame_is_null_just_until_it_is_full(
    rehearsal: Rehearsal, column: str, first_whole: int, whole: int, first_partial: int | None
) -> None:
    rule = f"INSERT INTO o SELECT id, {column} FROM t;"
    # The third version is only a rescale.
    got = written(rehearsal, ("", range(4)), (rule, range(4, 5)), (rule, range(5, 9)))
    assert got == {it: whole if it >= first_whole else None for it in range(4, 9)}
    assert written(rehearsal, ("", range(4)), (PARTIAL + rule, range(4, 9)))[4] == first_partial


def test_a_frame_is_whole_at_once_if_nothing_had_been_read(rehearsal: Rehearsal) -> None:
    rule = "INSERT INTO o SELECT id, count(*) OVER (PARTITION BY card ORDER BY at ROWS 2 PRECEDING) FROM t;"
    assert written(rehearsal, ("", range(0)), (rule, range(2))) == {0: 1, 1: 2}


def test_a_frame_that_was_added_as_partial_is_null_once_that_is_taken_back(rehearsal: Rehearsal) -> None:
    rule = f"INSERT INTO o SELECT id, count(*) {RANGE} FROM t;"
    got = written(rehearsal, ("", range(4)), (PARTIAL + rule, range(4, 6)), (rule, range(6, 8)))
    assert got == {4: 1, 5: None, 6: None, 7: 4}


def test_a_partition_that_was_read_far_ahead_counts(rehearsal: Rehearsal) -> None:
    first, second = (
        {"sql": TABLES + it, "parallelism": 4} for it in ["", f"INSERT INTO o SELECT id, count(*) {RANGE} FROM t"]
    )
    early, later = ([["t", key, json.dumps(row(it))] for it in ids] for key, ids in [("a", [9]), ("b", [10, 13])])
    reply = rehearsal.run([{"start": first}, {"send": early}, {"restart": second}, {"send": later}, "end"])
    assert [json.loads(it)["n"] for it in reply["outputs"]["o"]] == [None, 2]


def test_a_table_that_has_had_no_watermark_counts_as_read_up_to_the_clock(rehearsal: Rehearsal) -> None:
    untimed = TABLES.replace(", WATERMARK FOR at AS at - INTERVAL '5' SECOND", "")
    rule = f"INSERT INTO o SELECT id, count(*) {RANGE} FROM t"
    first, second = ({"sql": it, "parallelism": 1} for it in [untimed, TABLES + rule])
    early, later = ({"send": [["t", "", json.dumps(row(it))]]} for it in range(2))
    reply = rehearsal.run([{"start": first}, early, {"restart": second}, later, "end"])
    assert reply["outputs"]["o"] == ['{"id":1,"n":null}']


def test_a_new_rule_leaves_out_the_windows_that_had_begun(rehearsal: Rehearsal) -> None:
    rule = MINUTES("count(id)", "t")
    assert written(rehearsal, ("", range(4)), (rule, range(4, 12))) == {1: 6}
    assert written(rehearsal, ("", range(4)), (PARTIAL + rule, range(4, 12))) == {0: 2, 1: 6}


def test_a_session_that_may_have_begun_earlier_is_left_out(rehearsal: Rehearsal) -> None:
    sessions = "TABLE(SESSION(TABLE t PARTITION BY card, DESCRIPTOR(at), INTERVAL '15' SECOND))"
    rule = f"INSERT INTO o SELECT min(id), count(*) FROM {sessions} GROUP BY card, window_start;"
    assert written(rehearsal, ("", range(4)), (rule, range(4, 6)), (rule, range(8, 11))) == {8: 3}


def test_a_new_left_join_does_not_say_that_a_row_has_no_match_if_it_may_have_missed_that(rehearsal: Rehearsal) -> None:
    earlier = "u.id = t.id - 2 AND u.card = t.card AND u.at BETWEEN t.at - INTERVAL '20' SECOND AND t.at"
    rule = f"INSERT INTO o SELECT t.id, u.id FROM t LEFT JOIN t u ON {earlier} AND u.id < 5;"
    assert written(rehearsal, ("", range(4)), (rule, range(4, 8))) == {6: 4, 7: None}


def test_what_reads_a_discarded_frame_waits_for_it_and_its_neighbour_does_not(rehearsal: Rehearsal) -> None:
    view, discard = f"CREATE VIEW v AS SELECT *, count(id) {RANGE} AS n FROM t;", "DISCARD STATE 'v.n' IN VERSION 1;"
    for aggregate, expected in ("sum(n)", {0: None, 1: None, 2: 24}), ("count(id)", {0: 6, 1: 6, 2: 6}):
        job = view + MINUTES(aggregate, "v")
        assert written(rehearsal, (job, range(4)), (job + discard, range(4, 18))) == expected


def test_a_column_decides_nothing_while_rows_from_before_it_still_wait(rehearsal: Rehearsal) -> None:
    job = """CREATE VIEW v AS SELECT *, count(*) OVER (ORDER BY at ROWS 9 PRECEDING) AS old {} FROM t;
        INSERT INTO o SELECT v.id, v.new FROM v JOIN t u ON u.id = v.id + 3 AND u.at BETWEEN v.at AND v.at + INTERVAL '1' MINUTE
        WHERE {} > 0;""".format
    new = ", count(*) OVER (ORDER BY at ROWS 0 PRECEDING) AS new"
    first, added, used = job("", "old").replace(", v.new", ", NULL"), job(new, "old"), job(new, "new")
    refusal = written(rehearsal, (first, range(4)), (added, range(4, 5)), (used, range(5, 9)))
    assert (
        "may still wait in o.join-u. They lack v.new, which would be null in them and so decide a condition" in refusal
    )
    for third in added, job(new, "coalesce(new, old)"):
        assert list(written(rehearsal, (first, range(4)), (added, range(4, 5)), (third, range(5, 9)))) == [*range(6)]
    assert list(written(rehearsal, (first, range(4)), (added, range(4, 12)), (used, range(12, 16)))) == [*range(13)]


def test_a_rule_that_has_left_out_the_waiting_rows_can_be_tuned_at_once(rehearsal: Rehearsal) -> None:
    rule = "CREATE TABLE p (n BIGINT); INSERT INTO p SELECT {} FROM w WHERE {};".format
    view = """CREATE VIEW w AS SELECT count(*) AS n {} FROM t GROUP BY date_trunc('minute', at);
        INSERT INTO o SELECT 0, n FROM w;""".format
    first, more = view(""), view(", max(id) AS most")
    for added, tuned in (
        (rule("n", "most > 1"), rule("n", "most > 2")),
        (rule("most", "true"), rule("most * 2", "true")),
    ):
        assert written(rehearsal, (first, range(2)), (more + added, range(2, 3)), (more + tuned, range(3, 4))) == {
            0: 40
        }


def start(folder: Path, sql: str, *flags: str, parallelism: int = 1) -> Launcher:
    folder.mkdir(exist_ok=True)
    (folder / "job.sql").write_text(TABLES.replace("SECOND)", "SECOND) WITH (idle_after = '1s')") + sql)
    settings = [f"--parallelism={parallelism}", "--partitions=1", "--silence=2s", "--disk-reserve=1MiB", *flags]
    return Launcher(folder, flags=settings, program="job.sql")


def upgrade(job: Launcher, sql: str, *flags: str) -> None:
    text = (job.folder / "job.sql").read_text()
    (job.folder / "next.sql").write_text("SET name = 'job';" + text[: text.index("n BIGINT);") + 10] + sql)
    job.tarn("upgrade", "--dir", str(job.folder / "tarn-data"), *flags, str(job.folder / "next.sql"))


# With more than eight tasks of a source, one heir reads their metas for the others.
@pytest.mark.parametrize("parallelism", [1, 9])
def test_a_frame_goes_on_filling_through_a_kill_and_a_savepoint(tmp_path: Path, parallelism: int) -> None:
    rule = f"INSERT INTO o SELECT id, count(*) {RANGE} AS n FROM t;"
    with start(tmp_path, "", parallelism=parallelism) as job:
        job.await_protection()
        job.send("t", *map(row, range(4)))
        job.lines("seen", 4)
        upgrade(job, rule)
        job.kill(0)
        job.send("t", row(4), row(5))
        assert job.values("o", 1) == [{"id": 4, "n": None}]
        job.tarn("savepoint", str(tmp_path / "saved"))
    another = f"CREATE TABLE p (n BIGINT); INSERT INTO p SELECT count(*) {RANGE} FROM t;"
    with start(tmp_path / "next", rule + another, "--from", str(tmp_path / "saved"), "--yes") as job:
        job.await_protection()
        job.send("t", *map(row, range(6, 11)))
        assert [it["n"] for it in job.values("o", 5)] == [None, None, 4, 4, 4]
        assert [it["n"] for it in job.values("p", 4)] == [None, None, None, 4]


def test_a_rule_that_a_backfill_has_lacked_fills_from_the_end_of_its_files(tmp_path: Path) -> None:
    (tmp_path / "job.sql").write_text(TABLES)
    (tmp_path / "t.jsonl").write_text("".join(json.dumps(row(it)) + "\n" for it in range(4)))
    command = ["tarn", "backfill", "--input", "t=t.jsonl", "--save", "warm", "job.sql"]
    subprocess.run(command, cwd=tmp_path, env={"PATH": str(PROGRAMS)}, check=True)
    with start(tmp_path, f"INSERT INTO o SELECT id, count(*) {RANGE} FROM t;", "--from", "warm") as job:
        job.await_protection()
        job.send("t", *map(row, range(4, 10)))
        counts = [it["n"] for it in job.values("o", 5)]
    assert counts[:3] == [None] * 3 and counts[4] == 4


def test_a_column_that_is_used_too_soon_is_refused_while_the_old_version_runs_on(tmp_path: Path) -> None:
    conditions = ["count(*) > 0", "count(*) > 0 OR max(id) > 0", "max(id) > 0"]
    first, added, used = (MINUTES("count(*)", "t").replace(";", f" HAVING {it};") for it in conditions)
    with start(tmp_path, first) as job:
        job.await_protection()
        job.send("t", *map(row, range(4)))
        job.lines("seen", 4)
        upgrade(job, added)
        with pytest.raises(AssertionError, match="may still wait in o.windows"):
            upgrade(job, used)
        job.send("t", *map(row, range(4, 11)))
        wait_for(lambda: job.values("o", 1) == [{"id": 0, "n": 6}])
        job.lines("seen", 11)
        job.tarn("checkpoint")
        upgrade(job, used)
