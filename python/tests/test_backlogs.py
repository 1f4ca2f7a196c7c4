"""A payment gets from a backlog, and in a backfill, what it would have had live."""

import json
import random
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import pandas as pd
import pytest
from known_issues import script
from support import JOBS, PROGRAMS, Launcher
from test_backfills import backfill

SECOND_US = 1_000_000


@pytest.mark.parametrize("fault", ["kill", "rescale", "savepoint"])
def test_twenty_days_in_skewed_partitions_are_counted_in_order_through_a_fault(tmp_path: Path, fault: str) -> None:
    rng, count, now_us = random.Random(1), 40_000, int(time.time()) * SECOND_US
    # No shop has enough payments for any to be merged, so every count is exact.
    payments = pd.DataFrame(
        {
            "id": id,
            "card": rng.randrange(9000),
            "shop": rng.randrange(4000),
            "at_us": now_us - (count - id) * 43 * SECOND_US,
        }
        for id in range(count)
    )
    lines = [{"key": str(int(rng.expovariate(0.7))), "value": it} for it in payments.to_dict("records")]
    with Launcher(tmp_path, JOBS / "backlogged.py", flags=["--disk-reserve", "1MiB", "--partitions", "8"]) as job:
        job.await_protection()
        job.tarn("send", "payments", input="".join(json.dumps(it) + "\n" for it in lines))
        # Input is a backlog once it has waited for a second.
        time.sleep(1)
        program = ["python", str(JOBS / "backlogged.py"), "--release", "1"]
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", *program)
        if fault == "kill":
            job.kill(0)
        else:
            job.lines("counts", 1)
            rescale = ["upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism", "2"]
            job.tarn(*(rescale if fault == "rescale" else ["savepoint", str(tmp_path / "saved")]))
        counts = sorted(job.values("counts", count))
    window = f"PARTITION BY shop ORDER BY at_us RANGE {86_400 * SECOND_US} PRECEDING"
    database = duckdb.connect()
    database.register("payments", payments)
    queried = database.execute(f"SELECT id, count(*) OVER ({window}) FROM payments ORDER BY id").fetchall()
    assert sum(tuple(own) != it for own, it in zip(counts, queried, strict=True)) == 0


@pytest.mark.parametrize(
    ("flags", "arguments"),
    [("--time limits=at_us", ""), ("--watermark-step 10m", "--timed"), ("--time limits=at_us --parallelism 1", "")],
)
def test_a_backfill_joins_each_record_with_its_table_as_it_was(tmp_path: Path, flags: str, arguments: str) -> None:
    rng, start_s = random.Random(flags), int(time.time()) - 86_400
    # Changes go on after the last payment, and some are at a payment's very time.
    seconds = rng.sample(range(10_000), 500)
    payments = [{"id": it, "card": rng.randrange(20), "at_us": (start_s + it) * SECOND_US} for it in seconds]
    changes = [(it["card"], it["at_us"]) for it in payments[:50]]
    changes += [(rng.randrange(20), start_s * SECOND_US + rng.randrange(11_000 * SECOND_US)) for _ in range(1000)]
    limits = [{"key": card, "cents": cents, "at_us": at_us} for cents, (card, at_us) in enumerate(changes)]
    for name, rows in {"payments": payments, "limits": limits}.items():
        (tmp_path / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in rows))
        flags += f" --input {name}={name}.jsonl"
    command = [f"{PROGRAMS}/tarn", "backfill", *f"{flags} --output out=out --output counts=counts".split(), "--"]
    job = [sys.executable, str(JOBS / "backfilled_tables.py"), *arguments.split()]
    subprocess.run([*command, *job], cwd=tmp_path, check=True)

    ways = duckdb.execute(f"""
        SELECT way, count(*) > 300, count(*) FILTER (it.cents IS DISTINCT FROM l.cents)
        FROM '{tmp_path}/out/*.parquet' it ASOF LEFT JOIN '{tmp_path}/limits.jsonl' l
        ON l.key = it.card AND l.at_us <= it.at_us GROUP BY way""").fetchall()
    assert len(ways) == 6 and [it for it in ways if it[1:] != (True, 0)] == []
    counts = (
        f"SELECT n_9d = row_number() OVER (PARTITION BY \"group\" ORDER BY at_us) FROM '{tmp_path}/counts/*.parquet'"
    )
    assert duckdb.execute(counts).fetchall() == [(True,)] * len(payments)


JOINS = """
job = tarn.Job("joins")
limits = job.source("limits", tarn.Changelog(int, int))
def joined(stream, name="other"):
    return stream.key_by("card").join_table(limits, lambda _, limit: dict(limit=limit), name=name)
payments = job.source("payments", dict, time="at_us")
joined(payments, "join").sink("out")
joined(payments.key_by("card").sort_by_time(name="sort")[0], "sorted").sink("out")
({notes}).sink("noted")
"""
NOTES, HISTORY = 'job.source("notes", dict)', 'job.source("notes", dict, time="at_us").load_first()'


def limit_met(folder: Path, notes: str, flags: str = "", code: str = JOINS) -> object:
    """The limit is 1 at the payment's time, and 2 at the note's. Gives what the payment met, plain and sorted."""
    at_us = 1_700_000_000 * SECOND_US
    pd.DataFrame({"key": 7, "value": [1, 2], "at_us": [at_us - 1, at_us + 1]}).to_parquet(folder / "limits")
    for stream, time_us in ("payments", at_us), ("notes", at_us + 2):
        pd.DataFrame({"card": [7], "at_us": time_us}).to_parquet(folder / stream)
    flags += "".join(f" --input {it}={folder / it}" for it in ("limits", "payments", "notes"))
    flags += f" --time limits=at_us --output out={folder}/out --parallelism 1"
    refusal = backfill(flags, script(folder, code.format(notes=notes)))
    return refusal or duckdb.execute(f"SELECT \"limit\" FROM '{folder}/out/*.parquet' ORDER BY 1").fetchall()


@pytest.mark.parametrize("notes", [NOTES, f"{NOTES}.load_first()", HISTORY])
def test_a_stream_that_does_not_meet_a_table_shows_no_record_its_future(tmp_path: Path, notes: str) -> None:
    assert limit_met(tmp_path, notes) == [(1,), (1,)]


def test_all_the_streams_that_meet_a_table_need_times_if_one_has_them(tmp_path: Path) -> None:
    assert "Give --time notes=COLUMN" in str(limit_met(tmp_path, f"joined({NOTES})"))
    assert limit_met(tmp_path, f"joined({NOTES})", "--time notes=at_us") == [(1,), (1,)]


def test_a_stream_may_not_begin_before_a_change_that_a_history_has_met(tmp_path: Path) -> None:
    assert 'stream "payments" begins before the end' in str(limit_met(tmp_path, f"joined({HISTORY})"))
    assert limit_met(tmp_path, f"joined({HISTORY})", "--inexact-join limits") == [(1,), (2,)]


def test_a_table_with_times_is_not_loaded_first_unasked(tmp_path: Path) -> None:
    untimed = JOINS.replace(', time="at_us"', "").replace("joined(payments.key_by", "# ")
    assert "Give --time payments=COLUMN" in str(limit_met(tmp_path, NOTES, code=untimed))
    assert limit_met(tmp_path, NOTES, "--inexact-join limits", untimed) == [(2,)]
