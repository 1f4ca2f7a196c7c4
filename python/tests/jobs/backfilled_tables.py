"""Joins payments with their cards' limits, behind each kind of stage that waits for the watermark."""

import argparse
from typing import Any

import tarn


class Payment(tarn.Record):
    id: int
    card: int
    at_us: int


class Limit(tarn.Record):
    cents: int
    at_us: int


def joins(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("joins")
    timing: dict[str, Any] = {"time": lambda it: it[1].at_us, "lag": 30} if arguments.timed else {}
    limits = job.source("limits", tarn.Changelog(int, Limit), **timing)
    payments = job.source("payments", Payment, time="at_us", lag=600)

    def sort(name: str) -> tarn.Stream[Any]:
        return payments.key_by("card").sort_by_time(name=name)[0]

    def last_instant(it: Any) -> Payment:
        return Payment(-1, it.key, it.end_us - 1)

    def show(way: str, payment: Payment, limit: Limit | None) -> dict[str, Any]:
        return {"way": way, "card": payment.card, "at_us": payment.at_us, "cents": limit and limit.cents}

    rolled = payments.key_by("id").rolling([60], "id", name="rolling")[0].map(lambda it: it.record)
    windows = payments.key_by("card").window(300, lambda n, _: n + 1, initial=int, name="window")[0]
    ways = {
        "plain": payments.key_by("card"),
        "sorted": sort("sort"),
        "sorted before": rolled.key_by("id").map(lambda it: it).key_by("card"),
        "sorted twice": sort("first").key_by("card").sort_by_time(name="second")[0],
        "windows": windows.map(last_instant).key_by("card"),
    }
    for way, stream in ways.items():
        stream.join_table(limits, lambda it, limit, way=way: show(way, it, limit), name=way).sink("out")  # type: ignore[misc]
    shared = limits.broadcast("shared")
    sort("sort for all").process_with_broadcast(
        shared, lambda it, _, all: show("broadcast", it, all.get(it.card)), state=dict, name="broadcast"
    ).sink("out")
    counts = sort("sort for counts").key_by(lambda it: it.card % 5).features({"n": tarn.Count()}, over=["9d"], name="n")
    counts.map(lambda it: {"at_us": it.record.at_us, "group": it.record.card % 5, **it.features}).sink("counts")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--timed", action="store_true")
    tarn.main(joins, parser)
