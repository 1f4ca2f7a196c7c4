"""Tarn, exactly-once, with a standby for every task. It runs the peers' function as it is, on dictionaries."""

import os

import tarn

from scoring import score


def judge(payment: dict, card: list) -> dict:
    card[:], verdict = score(card, payment)
    return verdict


job = tarn.Job(os.environ["OUTPUT"])
job.source(os.environ["INPUT"], dict).key_by("card").process(judge).sink(os.environ["OUTPUT"])
job.main()
