"""Counts the payments of each card, and then of each shop. Release 0 counts none, so release 1 has a backlog."""

import argparse

import tarn


class Payment(tarn.Record):
    id: int
    card: int
    shop: int
    at_us: int


def backlogged(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("backlogged", version=arguments.release)
    job.source("payments", Payment, name="first").filter(lambda _: False, name="none").sink("counts")
    if arguments.release:
        payments = job.source("payments", Payment, name="second").key_by("card")
        cards = payments.features({"n": tarn.Count()}, over=["1h"], time="at_us", name="card")
        shops = cards.key_by(lambda it: it.record.shop)
        answers = shops.features({"n": tarn.Count()}, over=["1d"], time=lambda it: it.record.at_us, name="shop")
        answers.map(lambda it: [it.record.record.id, it.features["n_1d"]]).sink("counts")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--release", type=int, default=0)
    tarn.main(backlogged, parser)
