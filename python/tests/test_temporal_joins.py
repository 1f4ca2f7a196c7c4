"""One random input gives what DuckDB's ASOF JOIN and LEFT JOIN do: live, from a backlog and in a backfill."""

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pytest
import tarn
from known_issues import launch, running
from support import JOBS, PROGRAMS, Launcher, wait_for

SECOND_US, START_S, SPAN_S, CARDS = 1_000_000, 1_700_000_000, 3000, 60
JOB, FLAGS = JOBS / "labelled.py", ["--disk-reserve", "1MiB", "--silence", "1s", "--partitions", "3"]

Row = dict[str, Any]
# When a row arrives, and its stream.
Arrival = tuple[float, str, Row]


def arrivals() -> list[Arrival]:
    """Card 0 is busy enough to need several pages. Times are whole seconds, so many are equal."""
    rng, made = random.Random(66), list[Arrival]()
    for stream, count, lag_s in ("payments", 4000, 30), ("limits", 2000, 30), ("chargebacks", 150, 300):
        for id in range(count):
            at_s, card = START_S + rng.randrange(SPAN_S), 0 if rng.random() < 0.3 else rng.randrange(CARDS)
            cents = None if rng.random() < 0.1 else rng.randrange(10**6)
            event = {"id": id, "card": card, "at_us": at_s * SECOND_US}
            row = {"key": card, "value": cents, "timestamp": at_s * 1000} if stream == "limits" else event
            made.append((at_s + rng.uniform(0, lag_s), stream, row))
    return sorted(made, key=lambda it: it[0])


ARRIVALS = arrivals()


def rows_of(stream: str, among: Iterable[Arrival] = ARRIVALS) -> list[Row]:
    return [row for _, its_stream, row in among if its_stream == stream]


@pytest.fixture(scope="module")
def expected() -> Counter[tuple[Any, ...]]:
    database = duckdb.connect()
    for stream in "payments", "limits", "chargebacks":
        database.register(stream, pd.DataFrame(rows_of(stream)).convert_dtypes().reset_index())
    rows = database.execute("""
        WITH versions AS (FROM limits QUALIFY index = max(index) OVER (PARTITION BY key, timestamp)),
        limited AS (
            SELECT p.*, v.value AS cents FROM payments p
            ASOF LEFT JOIN versions v ON p.card = v.key AND p.at_us >= v.timestamp * 1000)
        SELECT p.id, cents, c.id FROM limited p LEFT JOIN chargebacks c
        ON p.card = c.card AND c.at_us BETWEEN p.at_us - 20000000 AND p.at_us + 300000000""").fetchall()
    assert all(300 < sum(row[column] is None for row in rows) < len(rows) - 300 for column in (1, 2))
    return Counter(rows)


def send(job: Launcher, some: list[Arrival]) -> None:
    for stream in "payments", "limits", "chargebacks":
        if stream == "limits":
            lines = [
                {"key": str(it["key"]), "value": it["value"], "timestamp_ms": it["timestamp"]}
                for it in rows_of(stream, some)
            ]
        else:
            lines = [{"key": str(it["card"]), "value": it} for it in rows_of(stream, some)]
        job.tarn("send", stream, input="".join(json.dumps(it) + "\n" for it in lines))


def finish(job: Launcher, expected: Counter[tuple[Any, ...]]) -> None:
    """Later rows in every partition take the watermark past all the others, and stay in the job themselves."""
    end_s, last = START_S + 2 * SPAN_S, list[Arrival]()
    for card in range(CARDS, CARDS + 30):
        last.append((0, "payments", {"id": -1, "card": card, "at_us": end_s * SECOND_US}))
        last.append((0, "chargebacks", {"id": -1, "card": card, "at_us": end_s * SECOND_US}))
        last.append((0, "limits", {"key": card, "value": 0, "timestamp": end_s * 1000}))
    send(job, last)
    assert Counter(tuple(it.values()) for it in job.values("labels", expected.total())) == expected
    assert job.tarn("tail", "late", "--no-follow") == ""


def test_live_through_a_takeover_a_rollback_a_rescale_and_a_savepoint(
    tmp_path: Path, expected: Counter[tuple[Any, ...]]
) -> None:
    parts = [ARRIVALS[start : start + len(ARRIVALS) // 5] for start in range(0, len(ARRIVALS), len(ARRIVALS) // 5)]
    with Launcher(tmp_path, JOB, flags=FLAGS) as job:
        job.await_protection()
        send(job, parts[0])
        job.kill(0)
        send(job, parts[1])
        status = job.await_protection()
        for worker in status["workers"]:
            os.kill(worker["pid"], signal.SIGKILL)
        wait_for(lambda: job.status().get("rollbacks", 0) > status["rollbacks"])
        send(job, parts[2])
        job.await_protection()
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism", "2")
        send(job, parts[3])
        job.await_protection()
        assert job.tarn("state", "limit", "0").strip()
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait()
    with Launcher(tmp_path, JOB, flags=[*FLAGS, "--from", "saved", "--yes", "--parallelism", "4"]) as job:
        job.await_protection()
        send(job, parts[4])
        finish(job, expected)


def test_from_a_backlog(tmp_path: Path, expected: Counter[tuple[Any, ...]]) -> None:
    with Launcher(tmp_path, JOB, "--unread", flags=FLAGS) as job:
        job.await_protection()
        send(job, ARRIVALS)
        # Input is a backlog once it has waited for a second.
        time.sleep(1)
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", "python", str(JOB), "--added")
        job.kill(1)
        finish(job, expected)


@pytest.mark.parametrize("flags", ["--parallelism 3", "--parallelism 1 --watermark-step 10s"])
def test_in_a_backfill(tmp_path: Path, expected: Counter[tuple[Any, ...]], flags: str) -> None:
    for stream in "payments", "limits", "chargebacks":
        (tmp_path / f"{stream}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in rows_of(stream)))
        flags += f" --input {stream}={stream}.jsonl"
    command = [
        f"{PROGRAMS}/tarn",
        "backfill",
        *flags.split(),
        "--output",
        "labels=labels",
        "--",
        sys.executable,
        str(JOB),
    ]
    subprocess.run(command, cwd=tmp_path, check=True)
    query = f"SELECT id, cents, chargeback FROM '{tmp_path}/labels/*.parquet'"
    assert Counter(duckdb.execute(query).fetchall()) == expected


RARE = """
job = tarn.Job("rare")
def read(stream, **timing):
    return job.source(stream, tuple[int, int], time=lambda it: it[1], **timing).key_by(lambda it: it[0])
chargebacks = read("chargebacks", lag=3600, idle_after=0.1)
labels, late = read("payments").left_interval_join(chargebacks, before=0, after=60, name="label")
labels.map(lambda it: [it.left[0], it.right is not None]).sink("out")
late.map(lambda it: [it[0], "late"]).sink("out")
"""


def test_a_rare_stream_that_has_gone_idle_keeps_its_lag(tmp_path: Path) -> None:
    def ago(minutes: int) -> int:
        return (START_S - 60 * minutes) * SECOND_US

    with launch(tmp_path, RARE, "--partitions", "1") as job:
        job.await_protection()
        job.send("payments", [1, ago(70)], [2, ago(10)], [3, ago(0)])
        # Only idleness can have let the watermark pass this payment.
        assert job.values("out", 1) == [[1, False]]
        job.send("chargebacks", [2, ago(10)])
        assert job.values("out", 2) == [[1, False], [2, True]]


def test_a_table_of_pairs_goes_by_their_event_times_and_must_have_some() -> None:
    def describe(**timing: Any) -> tarn.Job:
        job = tarn.Job("pairs")
        limits = job.source("limits", tuple[int, int], **timing).map(lambda it: (0, it[1]))
        payments = job.source("payments", int, time=int).key_by(lambda _: 0)
        payments.join_as_of(limits, lambda at_us, limit: [at_us, limit], name="limit")[0].sink("out")
        return job

    with pytest.raises(tarn.PlanError, match='nothing would wait for the records of source "read-limits"'):
        running(describe())
    with running(describe(time=lambda it: it[0])) as run:
        run.send("payments", 5, 10, 25)
        run.step()
        run.send("limits", (10, 100), (20, 200))
        run.end_input()
        run.step()
        assert run.take("out") == [[5, None], [10, 100], [25, 200]]
