#!/usr/bin/env python3
"""Answers card authorisations within 100 ms, from features of each card over 30 days. To try it:

tarn run -- python authorise.py
curl localhost:7070/serve/authorise -d '{"id": "a1", "card": "4000", "terminal": "quay", "cents": 250}'
"""

from datetime import timedelta
from typing import Annotated, Any

import msgspec
import tarn


class Payment(tarn.Record):
    id: str | int
    card: str | int
    terminal: str | int
    cents: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


def decide(featured: tarn.Featured[Payment]) -> dict[str, Any]:
    payment, features = featured.record, featured.features
    is_frantic = features["count_1h"] > 20 or features["terminals_1h"] > 10
    is_unusual = payment.cents > 5 * features["mean_30d"]
    return {"id": payment.id, "decision": "decline" if is_frantic or is_unusual else "approve", **features}


FEATURES = {
    "count": tarn.Count(),
    "spent": tarn.Sum("cents"),
    "mean": tarn.Mean("cents"),
    "terminals": tarn.Distinct("terminal"),
}

job = tarn.Job("authorise")
payments = job.serve("authorise", Payment, deadline=timedelta(milliseconds=100), fallback={"decision": "approve"})
payments.key_by("card").features(FEATURES, over=["1h", "1d", "30d"], name="card").map(decide).reply("authorise")

if __name__ == "__main__":
    job.main()
