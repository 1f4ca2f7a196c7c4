"""The same job as one would write it for Tarn, with classes."""

import os

import tarn


class Payment(tarn.Record):
    id: int
    card: str
    cents: int
    merchant: str
    currency: str
    country: str
    at_ms: int


class Card(tarn.State):
    count: int = 0
    sum: int = 0
    recent: list[int] = []


class Verdict(tarn.Record):
    id: int
    card: str
    count: int
    sum: int
    recent_sum: int
    flagged: bool


def judge(payment: Payment, card: Card) -> Verdict:
    flagged = len(card.recent) >= 3 and payment.cents * len(card.recent) > 3 * sum(card.recent)
    card.count, card.sum, card.recent = card.count + 1, card.sum + payment.cents, card.recent[-9:] + [payment.cents]
    return Verdict(payment.id, payment.card, card.count, card.sum, sum(card.recent), flagged)


job = tarn.Job(os.environ["OUTPUT"])
job.source(os.environ["INPUT"], Payment).key_by("card").process(judge).sink(os.environ["OUTPUT"])
job.main()
