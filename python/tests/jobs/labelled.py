"""Gives each payment its card's limit as it was, and each chargeback of that card from about its time."""

import argparse
from typing import Any

import tarn

LAG_S, BEFORE_S, AFTER_S = 30, 20, 300


class Event(tarn.Record):
    id: int
    card: int
    at_us: int


def describe(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("labels", version=int(not arguments.unread))
    for stream in ("payments", "limits", "chargebacks") if arguments.unread or arguments.added else ():
        job.source(stream, tarn.WithMetadata(tarn.Raw()), name=f"old-{stream}").filter(lambda _: False).sink("labels")
    if arguments.unread:
        return job

    def read(stream: str, **timing: Any) -> tarn.Stream[Event]:
        return job.source(stream, Event, time="at_us", **timing).key_by("card")

    limits = job.source("limits", tarn.TimedChangelog(int, int), time="time_us", lag=LAG_S)
    limited, late = read("payments", lag=LAG_S).join_as_of(limits, lambda it, limit: (it.id, limit), name="limit")
    chargebacks = read("chargebacks", lag=10 * LAG_S)
    labelled, later = limited.left_interval_join(chargebacks, before=BEFORE_S, after=AFTER_S, name="label")
    labelled.map(lambda it: {"id": it.left[0], "cents": it.left[1], "chargeback": it.right and it.right.id}).sink(
        "labels"
    )
    late.union(later).sink("late")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--unread", action="store_true", help="only make the streams, so that a backlog can gather")
    parser.add_argument("--added", action="store_true", help="as the next version of such a job")
    tarn.main(describe, parser)
