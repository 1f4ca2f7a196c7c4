"""A job whose state is made and mended with other tools. It writes each card's state as it was before the payment."""

import enum
from collections.abc import Iterator
from datetime import datetime

import tarn


class Tier(enum.Enum):
    PLAIN = 1
    GOLD = 2


class Payment(tarn.Record):
    card: int
    cents: int


class Account(tarn.State):
    count: int = 0
    # It stays an integer, which its column cannot say.
    mean: float = 0
    tier: Tier = Tier.PLAIN
    opened: datetime | None = None
    last: list[int] = []


SHOPS = tarn.MapState[str, int]("shops")


def account(payment: Payment, state: Account) -> str:
    before = f"{payment.card} {state!r} {dict(SHOPS)}"
    state.count += 1
    state.last.append(payment.cents)
    SHOPS["quay"] = payment.cents
    return before


def remind(state: Account, cx: tarn.Context) -> Iterator[str]:
    yield f"{cx.key} is reminded"


job = tarn.Job("ledger")
job.source("payments", Payment).key_by("card").process(account, on_timer=remind).sink("out")
job.source("numbered", Payment).key_by("card").reorder("cents", first=1, name="turn").sink("ordered")
job.main()
