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
from support import JOBS, PROGRAMS, Launcher

SECOND_US = 1_000_000


def test_twenty_days_in_skewed_partitions_are_counted_in_order_through_a_kill(tmp_path: Path) -> None:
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
        job.kill(0)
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
