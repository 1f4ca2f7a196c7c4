"""Jobs that stored format 28 has saved with rows waiting go on whole, both unchanged and after an edit.

Never make the fixtures again. Run as a script with that format's wheel, this has saved them.
"""

import json
import tarfile
import tempfile
import time
from pathlib import Path

import pytest
from support import JOBS, Launcher, wait_for

FIXTURES = Path(__file__).parent / "saved_waiting"
SAVED_AT, PAYMENTS = 5, 10
FRAME = "OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1' HOUR PRECEDING)"
AS_OF = "JOIN cards FOR SYSTEM_TIME AS OF t.at"


def sql(is_edited: bool) -> str:
    """The edit lengthens a list, adds a column, and puts a new rule in front of two that it swaps."""
    counts = [f"INSERT INTO o SELECT 'count', id, count(*) {FRAME} AS n FROM t WHERE card = {it};" for it in range(3)]
    more = f", max(id * 2) {FRAME.replace('card', 'at')} AS most" if is_edited else ""
    return f"""
        CREATE TABLE t (id BIGINT, card BIGINT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '15' SECOND);
        CREATE TABLE cards (card BIGINT, level BIGINT, at TIMESTAMP, WATERMARK FOR at AS at);
        CREATE TABLE o (rule TEXT, id BIGINT, n BIGINT);
        CREATE VIEW v AS SELECT *, id IN {tuple(range(250 + is_edited))} AS is_listed, sum(id * 2) {FRAME} AS spent{more} FROM t;
        INSERT INTO o SELECT 'pair', v.id, v.spent FROM v LEFT JOIN t u ON v.card < 9 AND u.card = 1 - v.card
            AND u.id = v.id + 3 AND u.at BETWEEN v.at AND v.at + INTERVAL '1' MINUTE WHERE v.is_listed;
        INSERT INTO o SELECT 'level', id, b.level FROM t {AS_OF} a ON t.card = a.card {AS_OF} b ON 1 - t.card = b.card;
        INSERT INTO o SELECT 'window', card, sum(id) FROM t GROUP BY card, date_trunc('hour', at);
        {" ".join(counts[::-1] if is_edited else counts[:2])}"""


def expected(language: str) -> list[list[object]]:
    rows: list[list[object]] = [["level", it, 6 - it % 2] for it in range(PAYMENTS)]
    if language == "python":
        return rows + [["spent", it, it] for it in range(PAYMENTS)]
    rows += [["pair", it, 2 * sum(range(it, -1, -2))] for it in range(PAYMENTS)]
    rows += [["count", it, it // 2 + 1] for it in range(PAYMENTS)]
    return rows + [["window", card, sum(range(card, PAYMENTS, 2))] for card in range(2)]


def start(folder: Path, language: str, is_edited: bool = False, parallelism: int = 1, *more: str) -> Launcher:
    flags = ["--parallelism", str(parallelism), "--partitions", "1", "--silence", "2s", "--disk-reserve", "1MiB", *more]
    if language == "python":
        return Launcher(folder, JOBS / "waiting.py", *["--edited"] * is_edited, flags=flags)
    (folder / "job.sql").write_text(sql(is_edited))
    return Launcher(folder, "job.sql", flags=flags, program="tarn-sql")


def timed(second: int, **fields: int) -> dict[str, object]:
    at = 1_699_999_200 + second
    return fields | {"at": time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(at)), "at_us": at * 10**6}


def send_cards(job: Launcher, second: int, *cards: int) -> None:
    values = [timed(second, card=it, level=5 + it, rank=1) for it in cards]
    lines = [{"key": str(it["card"]), "value": it, "timestamp_ms": int(str(it["at_us"])) // 1000} for it in values]
    job.tarn("send", "cards", input="".join(json.dumps(it) + "\n" for it in lines))


def rows_of(job: Launcher, count: int) -> list[list[object]]:
    return [list(it.values()) if isinstance(it, dict) else it for it in job.values("o", count)]


@pytest.mark.parametrize(
    ("language", "is_edited", "parallelism", "by_savepoint"),
    [
        ("sql", False, 1, False),
        ("sql", False, 2, True),
        ("sql", True, 1, False),
        ("sql", True, 3, False),
        ("python", False, 1, False),
        ("python", False, 2, True),
        ("python", True, 3, False),
        ("python", True, 2, True),
    ],
)
def test_a_job_with_waiting_rows_goes_on(
    tmp_path: Path, language: str, is_edited: bool, parallelism: int, by_savepoint: bool
) -> None:
    with tarfile.open(FIXTURES / f"28-{language}.tar.xz") as archive:
        archive.extractall(tmp_path)
    with start(tmp_path, language, is_edited, parallelism, *["--from", "savepoint", "--yes"] * by_savepoint) as job:
        job.await_protection()
        job.send("t", *(timed(10 * it, id=it, card=it % 2) for it in range(SAVED_AT, PAYMENTS)))
        job.send("t", timed(9000, id=1000, card=0))
        send_cards(job, 9000, 9)
        assert sorted(rows_of(job, len(expected(language)))) == sorted(expected(language))


def save(folder: Path, language: str) -> None:
    with start(folder, language) as job:
        job.await_protection()
        send_cards(job, -10, 0, 1)
        send_cards(job, 15, 9)
        job.send("t", *(timed(10 * it, id=it, card=it % 2) for it in range(SAVED_AT)))
        wait_for(lambda: ["level", 1, 5] in rows_of(job, 1))
        assert all(row[1] not in (3, 4) for row in rows_of(job, 1)), "the last two must wait"
        job.tarn("savepoint", "--stop", str(folder / "savepoint"))
        job.process.wait()
    with tarfile.open(FIXTURES / f"28-{language}.tar.xz", "w:xz") as archive:
        for path in [folder / "savepoint", *sorted((folder / "tarn-data").iterdir())]:
            if path.suffix != ".log":
                archive.add(path, path.relative_to(folder))


if __name__ == "__main__":
    for language in ["sql", "python"]:
        with tempfile.TemporaryDirectory() as scratch:
            save(Path(scratch), language)
