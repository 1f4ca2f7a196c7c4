"""Shows each payment as it was read, and has the kinds of state that a backfill hands to a live job."""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

import tarn


class Payment(tarn.Record):
    id: int
    at: datetime
    card: str
    price: Decimal
    is_online: bool
    tip: int | None = None
    note: str | None = None
    retries: int = 0


class Owner(tarn.Record):
    name: str


class Refund(tarn.Record):
    id: int
    at_ms: int


class Count(tarn.State):
    count: int = 0


class Risk(tarn.Record):
    level: int


async def risk(card: str) -> Risk:
    return Risk(1)


def show(it: Payment) -> dict[str, Any]:
    return {
        "id": it.id,
        "seen": f"{it.at.astimezone(UTC)} {it.card} {it.price:.2f} {it.is_online} {it.tip} {it.note!r}",
    }


def count(it: Payment | Refund, state: Count) -> dict[str, Any]:
    state.count += 1
    return {"id": it.id, "count": state.count}


def nag(it: Payment, state: None, cx: tarn.Context) -> None:
    if it.id == 1:
        cx.set_timer(timedelta(minutes=25))


def nag_again(state: None, cx: tarn.Context) -> Iterator[dict[str, Any]]:
    cx.set_timer(timedelta(minutes=25))
    yield {"now": f"{cx.now():%F %R}"}


job = tarn.Job("backfilled")
owners = job.source("owners", tarn.Changelog(tarn.Text(), Owner))
cards = job.source("payments", Payment, time="at", lag=60).key_by("card")
cards.map(show).sink("shown")
cards.process(count).sink("counts")
cards.process(nag, on_timer=nag_again).sink("nags")
(
    cards.features({"count": tarn.Count()}, over=["1h"], name="card")
    .join_table(owners, lambda it, owner: {"id": it.record.id, **it.features, "owner": owner}, name="owner")
    .lookup(risk, ask=lambda it: "", finish=lambda it, answer: {**it, "risk": repr(answer)}, read_only=True)
    .sink("scores")
)
job.source("refunds", Refund).key_by(lambda it: 0).process(count, name="count-refunds").sink("refund-counts")

if __name__ == "__main__":
    job.main()
