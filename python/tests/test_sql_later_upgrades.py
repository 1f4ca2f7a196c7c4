"""What one upgrade of a SQL job has left open holds through the next, on real processes."""

import contextlib
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from pathlib import Path

from support import Launcher

TABLES = """SET name = 'job'; CREATE TABLE t (id BIGINT, card BIGINT, at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE seen (id BIGINT); INSERT INTO seen SELECT id FROM t; CREATE TABLE o (label TEXT, n BIGINT);
"""
COUNT = "count(*) OVER (PARTITION BY card ORDER BY at {} PRECEDING)".format


class SqlJob:
    def __init__(self, launcher: Launcher) -> None:
        self.launcher, self.sent_count = launcher, 0

    def send(self, ids: Iterable[int]) -> None:
        """Returns once they have been read. An id is a number of minutes."""
        rows = [{"id": it, "card": 1, "at": str(datetime(2024, 1, 1) + timedelta(minutes=it))} for it in ids]
        self.sent_count += len(rows)
        self.launcher.send("t", *rows)
        self.launcher.lines("seen", self.sent_count)

    def upgrade(self, sql: str, refusal: str | None = None) -> str:
        """It may be refused only with those words."""
        folder = self.launcher.folder
        (folder / "next.sql").write_text(sql)
        try:
            self.launcher.tarn("upgrade", "--dir", str(folder / "tarn-data"), str(folder / "next.sql"))
        except AssertionError as error:
            assert refusal and refusal in str(error), error
            return "refused"
        return "accepted"

    def numbers(self, count: int) -> list[int | None]:
        return [it["n"] for it in self.launcher.values("o", count)[:count]]


@contextlib.contextmanager
def started(folder: Path, sql: str) -> Iterator[SqlJob]:
    (folder / "job.sql").write_text(sql)
    settings = ["--parallelism=1", "--partitions=1", "--silence=2s", "--disk-reserve=1MiB"]
    with Launcher(folder, flags=settings, program="job.sql") as launcher:
        launcher.await_protection()
        yield SqlJob(launcher)


def test_a_frame_that_has_filled_stays_full_when_partial_values_are_taken_back(tmp_path: Path) -> None:
    rule = f"INSERT INTO o SELECT 'a', {COUNT('ROWS 1')} FROM t;"
    with started(tmp_path, TABLES) as job:
        job.send([0])
        job.upgrade(TABLES + rule + "SET while_filling = 'partial';")
        job.send(range(1, 5))
        assert job.numbers(3) == [1, 2, 2]
        job.upgrade(TABLES + rule)
        job.send(range(5, 7))
        assert job.numbers(5)[3:] == [2, 2]


def test_a_column_of_two_new_fields_does_not_hold_up_the_next_upgrade(tmp_path: Path) -> None:
    joined = "FROM t JOIN t u ON u.id = t.id + 1 AND u.at BETWEEN t.at AND t.at + INTERVAL '30' DAY;"
    wider = TABLES.replace("card BIGINT", "card BIGINT, email TEXT, phone TEXT")
    second = f"{wider} INSERT INTO o SELECT coalesce(t.email, t.phone), t.id {joined}"
    with started(tmp_path, f"{TABLES} INSERT INTO o SELECT NULL, t.id {joined}") as job:
        job.send([0])
        job.upgrade(second)
        job.launcher.tarn("checkpoint")
        third = second + "CREATE TABLE p (id BIGINT); INSERT INTO p SELECT id FROM t;"
        job.upgrade(third)


def test_a_rule_keeps_its_frame_when_it_takes_the_label_that_another_has_had(tmp_path: Path) -> None:
    counted = "(SELECT id, " + COUNT("RANGE INTERVAL '30' DAY") + " AS n FROM t)"
    old, young = (f"INSERT INTO o SELECT '{{}}', n FROM {counted} WHERE {it};".format for it in ["id >= 0", "n > 1000"])
    with started(tmp_path, TABLES + old("low")) as job:
        job.send([0])
        job.upgrade(TABLES + old("low") + young("high"))
        job.send([1])
        assert job.numbers(1) == [1]
        job.upgrade(TABLES + old("high") + young("critical"), "nothing shows which")
        job.send([2, 3])
        assert job.numbers(3) == [1, 2, 3]


def test_a_new_frame_is_withheld_though_the_last_upgrade_has_shortened_the_lag(tmp_path: Path) -> None:
    count = COUNT("RANGE INTERVAL '2' MINUTE")
    with started(tmp_path, TABLES.replace("AS at)", "AS at - INTERVAL '1' HOUR)")) as job:
        job.send(range(3))
        job.upgrade(TABLES)
        job.upgrade(f"{TABLES} INSERT INTO o SELECT 'a', {count} FROM t;")
        job.send(range(3, 6))
        assert job.numbers(2) == [None, None]


def test_a_new_frame_waits_for_the_new_aggregate_that_it_reads(tmp_path: Path) -> None:
    view = """CREATE VIEW hourly AS SELECT window_time, count(*) AS n {}
        FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(at), INTERVAL '1' HOUR)) GROUP BY window_start, window_time;
        CREATE TABLE p (n BIGINT); INSERT INTO p SELECT n FROM hourly;""".format
    rule = "INSERT INTO o SELECT 'a', sum(spent) OVER (ORDER BY window_time RANGE INTERVAL '2' HOUR PRECEDING) FROM hourly;"
    with started(tmp_path, TABLES + view("")) as job:
        job.send([5])
        job.upgrade(TABLES + view(", sum(card) AS spent") + rule)
        job.send(range(65, 365, 60))
        assert job.numbers(3) in ([None, None, None], [None, None, 3])


def test_a_new_aggregate_decides_nothing_while_a_session_from_before_it_is_open(tmp_path: Path) -> None:
    sessions = "TABLE(SESSION(TABLE t PARTITION BY card, DESCRIPTOR(at), INTERVAL '2' MINUTE))"
    query = f"SELECT 'a', count(*) FROM {sessions} GROUP BY card, window_start"
    rule = f"{TABLES} INSERT INTO o {query} HAVING {{}};".format
    with started(tmp_path, rule("count(*) > 0")) as job:
        job.send([0])
        job.upgrade(rule("count(*) > 0 OR sum(id) > 0"))
        job.send(range(1, 10))
        job.launcher.tarn("checkpoint")
        job.upgrade(rule("sum(id) > 0"), "may still wait")
        job.send([100, 200])
        assert job.numbers(1) == [10]
