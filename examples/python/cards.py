import tarn


class Payment(tarn.Record):
    card: str
    cents: int


class Card(tarn.State):
    recent: list[int] = []


class Verdict(tarn.Record):
    payment: Payment
    suspicious: bool


def judge(payment: Payment, card: Card) -> Verdict:
    suspicious = len(card.recent) >= 3 and payment.cents > 3 * max(card.recent)
    card.recent = card.recent[-9:] + [payment.cents]
    return Verdict(payment, suspicious)


job = tarn.Job("cards")
job.source("payments", Payment).key_by("card").process(judge).sink("verdicts")
job.main()
