"""What a backfill saves goes by where each stream's own rows end, whatever a stray date or another stream's file says."""

import json
from pathlib import Path

import duckdb
import pytest
from known_issues import expect, known_issue, launch, script
from test_backfills import backfill

START_US, MINUTE_US = 1_700_000_000 * 10**6, 60 * 10**6
DAY_US = 1440 * MINUTE_US

SORTED = """
job = tarn.Job("ends")
ordered, late = job.source("payments", dict, time="at_us", lag=5).key_by(lambda _: 0).sort_by_time(name="sort")
ordered.map(lambda it: [it["id"], "sorted"]).sink("out")
late.map(lambda it: [it["id"], "late"]).sink("out")
"""
COUNTED = """
job = tarn.Job("ends")
payments = job.source("payments", dict, time="at_us").key_by(lambda it: it["id"] % 2)
payments.features({"n": tarn.Count()}, over=["1h"], name="card").map(lambda it: it.features).sink("out")
job.source("chargebacks", dict, time="at_us").sink("labels")
"""


def save(folder: Path, code: str, **times_us: list[int]) -> None:
    flags = f"--save {folder}/warm --parallelism 1"
    for stream, own_us in times_us.items():
        rows = ({"id": id, "at_us": START_US + it} for id, it in enumerate(own_us))
        (folder / stream).write_text("".join(json.dumps(it) + "\n" for it in rows))
        flags += f" --input {stream}={folder / stream}"
    assert backfill(flags, script(folder, code)) is None


def fate_of_the_next_payment(folder: Path, stray_count: int) -> str:
    save(folder, SORTED, payments=[it * MINUTE_US for it in range(100)] + [2 * DAY_US] * stray_count)
    with launch(folder, SORTED, "--from", "warm", "--partitions", "1") as job:
        job.await_protection()
        job.send("payments", *({"id": id, "at_us": START_US + id * MINUTE_US} for id in (200, 201)))
        # The files' last rows were still waiting, unless the strays have taken the watermark past them.
        first, *_ = job.values("out", 1)
        return str(first[1] if first[0] == 200 else dict(job.values("out", 2))[200])


@pytest.mark.parametrize("stray_count", [1, 7])
def test_a_few_rows_that_are_dated_days_ahead_make_no_live_record_late(tmp_path: Path, stray_count: int) -> None:
    assert fate_of_the_next_payment(tmp_path, stray_count) == "sorted"


@known_issue("many wrong dates")
def test_nor_do_eight(tmp_path: Path) -> None:
    expect(fate_of_the_next_payment(tmp_path, 8), "sorted", symptom="late")


def test_a_file_that_goes_on_for_longer_makes_no_other_streams_key_idle(tmp_path: Path) -> None:
    save(
        tmp_path, COUNTED, payments=[it * MINUTE_US for it in range(20)], chargebacks=[it * DAY_US for it in range(20)]
    )
    query = f"SELECT len(buckets) FROM '{tmp_path}/warm/card/values/*.parquet'"
    assert duckdb.execute(query).fetchall() == [(10,), (10,)]
