"""The job of the fixtures in tests/saved_starts: counts under keys that have no hint, and streams with and without ids.

An earlier release has saved this very job, with a digest of this file, so it must stay as it is.
"""

import os
from datetime import datetime

import tarn


class Sale(tarn.Record):
    at: datetime
    card: str


class Order(Sale):
    order_id: int


class Count(tarn.State):
    count: int = 0


def count(_: object, state: Count) -> int:
    state.count += 1
    return state.count


job = tarn.Job("saved-starts", dead_letters="failed")
counts = job.source("in", int).key_by(lambda it: it or "guest").process(count)
counts.sink("out")
if "WRITES_TABLE" in os.environ:
    counts.map(lambda it: {"it": it}).sink_to_table("t")
for stream, kind in ("sales", Sale), ("orders", Order):
    cards = job.source(stream, kind, time="at", lag=0).key_by("card")
    cards.process(count, name=f"count-{stream}").sink(f"{stream}-out")

if __name__ == "__main__":
    job.main()
