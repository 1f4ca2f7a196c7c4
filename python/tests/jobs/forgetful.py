"""Counts each card's payments of the last second, and soon forgets a card."""

import tarn


class Payment(tarn.Record):
    card: int
    at_us: int


job = tarn.Job("forgetful")
payments = job.source("payments", Payment, time="at_us").key_by("card")
answers = payments.features({"n": tarn.Count()}, over=["1s"], lag=10, name="card")
answers.filter(lambda it: it.record.card == 1).map(lambda it: it.features["n_1s"]).sink("out")

if __name__ == "__main__":
    job.main()
