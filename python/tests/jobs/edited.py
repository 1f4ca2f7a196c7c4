"""A job for the tests of edits. Its keys are in neither its input nor its output, so its files can be searched for one."""

import hashlib
from collections.abc import Iterator, Mapping

import msgspec
import tarn


class Payment(msgspec.Struct):
    card: int
    cents: int


class Rank(msgspec.Struct):
    level: int


class Account(tarn.State):
    count: int = 0
    blocked: bool = False


RECENT = tarn.ListState[tuple[int, int]]("recent")
BY_CENTS = tarn.MapState[int, int]("by-cents")
OWNER = tarn.ValueState[str]("owner", time_to_live=86_400)


def key_of(payment: Payment) -> str:
    return hashlib.sha256(str(payment.card).encode()).hexdigest()[:20]


def rank_of(payment: Payment) -> tuple[str, Rank]:
    return key_of(payment), Rank(payment.cents)


def limit_of(payment: Payment) -> tuple[int, Rank]:
    return payment.card, Rank(payment.cents)


def account(payment: Payment, state: Account) -> Iterator[object]:
    state.count += 1
    RECENT.append((payment.card, payment.cents))
    BY_CENTS[payment.cents] = BY_CENTS.get(payment.cents, 0) + 1
    yield ["account", state.count, state.blocked, repr(list(RECENT)), BY_CENTS[payment.cents], OWNER.get() is None]
    OWNER.set(key_of(payment))


def table(_: Payment, rank: Rank | None) -> object:
    return ["table", rank and rank.level]


def check(payment: Payment, _: None, limits: Mapping[int, Rank]) -> Iterator[object]:
    yield ["limits", limits[payment.card].level if payment.card in limits else None]


def spent(cents: int, payment: Payment) -> int:
    return cents + payment.cents


job = tarn.Job("edited")
payments = job.source("payments", Payment, time=lambda _: 1_700_000_000_000_000, lag=3600).key_by(key_of)
payments.process(account).queryable(RECENT).queryable(BY_CENTS).key_by(lambda _: 0).sink("out")
payments.join_table(job.source("ranks", Payment).map(rank_of), table).key_by(lambda _: 0).sink("out")
limits = job.source("rules", Payment).map(limit_of).broadcast("limits")
payments.process_with_broadcast(limits, check).key_by(lambda _: 0).sink("out")
payments.window(100, spent)[0].sink("windows")

if __name__ == "__main__":
    job.main()
