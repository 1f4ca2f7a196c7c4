"""What a record costs in a Python job with `features`, for keys from quiet to very busy.

Run it with `scripts/python run python bench/features.py`. It is the twin of `crates/tarn/benches/features.rs`, but
times whole steps, so its figures include reading the input and finding its key.
"""

import random
import time

import tarn
from tarn.testing import TestRun

DAYS_US = 31 * 86_400_000_000
STEP_RECORDS = 200
TIMED_STEPS = 200


class Payment(tarn.Record):
    card: int
    at_us: int
    cents: int
    terminal: int


def job(has_sketches: bool) -> tarn.Job:
    features = {"count": tarn.Count(), "sum": tarn.Sum("cents"), "mean": tarn.Mean("cents"), "max": tarn.Max("cents")}
    if has_sketches:
        features |= {"terminals": tarn.Distinct("terminal"), "p95": tarn.Quantile("cents", 0.95)}
    made = tarn.Job("features")
    cards = made.source("in", Payment).key_by("card")
    answers = cards.features(features, over=["1m", "1h", "1d", "30d"], time="at_us", name="card")
    answers.filter(lambda _: False).sink("out")
    return made


def micros_per_record(keys: int, each: int, has_sketches: bool) -> float:
    run, rng = TestRun(job(has_sketches), parallelism=1, faults=False), random.Random(1)
    time_us, seconds = 1_700_000_000_000_000, []
    for _ in range(keys * each // STEP_RECORDS + TIMED_STEPS):
        for _ in range(STEP_RECORDS):
            time_us += DAYS_US // (keys * each)
            run.send("in", Payment(rng.randrange(keys), time_us, int(10 ** rng.uniform(2, 5)), rng.getrandbits(32)))
        began = time.thread_time()
        run.step()
        seconds.append(time.thread_time() - began)
        if len(seconds) % 10 == 0:
            run.cut()
    run.close()
    return sum(seconds[-TIMED_STEPS:]) * 1e6 / (TIMED_STEPS * STEP_RECORDS)


if __name__ == "__main__":
    print("| keys | records of each in a month | µs a record | with sketches |")
    for case in [(50_000, 3), (5000, 90), (200, 2000), (10, 40_000), (1, 400_000)]:
        print("", *case, *(f"{micros_per_record(*case, it):.1f}" for it in (False, True)), "", sep=" | ")
