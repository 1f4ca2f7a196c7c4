"""Values that are exact are neither refused nor withheld."""

from datetime import UTC, datetime

import tarn
from known_issues import running


class Payment(tarn.Record):
    at: int
    declined: bool = False


def test_an_infinite_key_is_written_as_text_beside_a_time() -> None:
    job = tarn.Job("buckets")
    job.source("in", int).map(lambda it: {"at": datetime(2030, 1, 1, tzinfo=UTC), "under": {1e999: it}}).sink("out")
    with running(job) as run:
        run.send("in", 7)
        assert run.take("out")[0]["under"] == {"inf": 7}


def test_a_late_record_of_a_key_that_has_dropped_nothing_gets_its_counts() -> None:
    job = tarn.Job("cards")
    cards = job.source("in", Payment).key_by(lambda _: 0)
    features = cards.features({"declined": tarn.Count(where="declined")}, over=["1h"], time="at", name="card")
    features.map(lambda it: it.features["declined_1h"]).sink("out")
    with running(job) as run:
        run.send("in", *(Payment((1_600_000_000 + second) * 10**6) for second in [*range(20), -48 * 3600]))
        assert run.take("out") == [0] * 21
