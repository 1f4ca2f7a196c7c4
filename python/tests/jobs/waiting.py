"""Joins each payment with one table twice, and sums it. `--edited` gives the table another field and the sum another range."""

import argparse
from typing import Any

import tarn


class Payment(tarn.Record):
    id: int
    card: int
    at_us: int


class Card(tarn.Record):
    level: int


class RankedCard(tarn.Record):
    level: int
    rank: int


def build(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("waiting", version=int(arguments.edited))
    for stage in ["read-cards", "own", "other", "spent"] if arguments.edited else []:
        job.discard(stage, since=1)
    value: Any = RankedCard if arguments.edited else Card
    cards = job.source("cards", tarn.TimedChangelog(int, value), time="time_us", lag=0, idle_after=1)
    payments = job.source("t", Payment, time="at_us", lag=15).key_by("card")
    own, _ = payments.join_as_of(cards, lambda it, _: it, name="own")
    by_other = own.key_by(lambda it: 1 - it.card)
    by_other.join_as_of(cards, lambda it, card: ["level", it.id, card and card.level], name="other")[0].sink("o")
    sums, _ = payments.rolling([2 if arguments.edited else 1], "id", name="spent")
    sums.map(lambda it: ["spent", it.record.id, it.aggregates[0].sum], name="sum").sink("o")
    return job


parser = argparse.ArgumentParser()
parser.add_argument("--edited", action="store_true")
tarn.main(build, parser)
