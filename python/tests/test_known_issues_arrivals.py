"""Open bugs in which features go by the job's clock; see docs/known-issues.md."""

import tarn
from known_issues import expect, known_issue, running


@known_issue("features-by-clock")
def test_features_by_the_clock_count_a_backlogs_records_by_when_they_came() -> None:
    job = tarn.Job("clock")
    counted = job.source("in", int).key_by(lambda _: 0).features({"n": tarn.Count()}, over=["1m"], name="count")
    counted.map(lambda it: it.features["n_1m"]).sink("out")
    with running(job) as run:
        now_ms = int(run.now.timestamp()) * 1000
        for hours_ago in 2, 1:
            run.send_message("in", b"0", timestamp_ms=now_ms - hours_ago * 3_600_000)
        run.step()
        expect(run.take("out"), [1, 1], symptom=[1, 2])


def counting(*names: str) -> tarn.Job:
    job = tarn.Job("filling", version=len(names))
    payments = job.source("in", int).key_by(lambda _: 0)
    features = {name: tarn.Count() for name in names}
    counted = payments.features(features, over=["1h"], time=int, lag=60, while_filling="unknown", name="count")
    counted.map(lambda it: [it.features[f"{names[-1]}_1h"]]).sink("out")
    return job


@known_issue("filling-ahead")
def test_a_new_feature_is_not_full_while_it_lacks_a_record_that_was_dated_ahead() -> None:
    with running(counting("old")) as run:
        start_us = int(run.now.timestamp()) * 10**6
        run.send("in", start_us + 1800 * 10**6)
        run.step()
        run.restart_as(counting("old", "new"))
        run.step()
        run.advance(4200)
        run.send("in", start_us + 4200 * 10**6)
        run.step()
        expect(run.take("out")[-1], [None], [2], symptom=[1])
