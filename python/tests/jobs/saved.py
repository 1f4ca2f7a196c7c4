"""The job of the fixtures in tests/saved. It keeps every kind of value, in every kind of state.

Earlier releases have saved this very job, so its stages and classes must stay as they are. It must also run with those
releases. To cover a new kind of state, add a job.
"""

import dataclasses
import enum
from collections import Counter, OrderedDict, deque
from collections.abc import Iterator, Mapping
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID
from zoneinfo import ZoneInfo

import numpy as np
import tarn

Row = list[Any]


class Brand(enum.Enum):
    RED = "r"
    BLUE = "b"


class Card(NamedTuple):
    brand: Brand
    number: int


@dataclasses.dataclass
class Note:
    text: str
    raw: bytes


class Payment(tarn.Record):
    id: int
    card: int
    amount: Decimal
    at: datetime
    remind_after: int


class Account(tarn.State):
    count: int = 0
    spent: Decimal = Decimal(0)
    kept: Any = None


class Sum(tarn.State):
    amount: Decimal = Decimal(0)


RECENT = tarn.ListState[Note]("recent")
BY_AMOUNT = tarn.MapState[Decimal, int]("by-amount")
FIRST = tarn.ValueState[datetime]("first")


def values_for(number: int) -> list[Any]:
    """One of each type that state may hold."""
    at = datetime(2023, 10, 29, 2, 30, number % 60, tzinfo=ZoneInfo("Europe/Oslo"), fold=1)
    return [
        *(None, True, -number, 2**200 + number, number / 7, f"é{number}", bytes([number]), Decimal(f"{number}.50")),
        *(at, at.astimezone(UTC), at.replace(tzinfo=None), date(2023, 1, 1), time(1, 2), timedelta(seconds=number)),
        *(UUID(int=number), Brand.BLUE, Card(Brand.RED, number), Note("note", b"\x00"), Sum(Decimal(number))),
        *(
            (1, [2]),
            {"b": 1, "a": 2},
            OrderedDict(z=1, y=2),
            deque([number], 3),
            Counter(a=number),
            np.arange(number, number + 3),
        ),
    ]


def card_of(payment: Payment) -> Card:
    return Card(Brand.RED if payment.card % 2 else Brand.BLUE, payment.card)


def account(payment: Payment, state: Account, cx: tarn.Context) -> Row:
    before, state.kept = state.kept, values_for(payment.id)
    state.count += 1
    state.spent += payment.amount
    FIRST.set(first := FIRST.get(payment.at))
    RECENT.append(Note(str(payment.id), b""))
    if len(RECENT) > 3:
        RECENT.popleft()
    BY_AMOUNT[payment.amount] = alike = BY_AMOUNT.get(payment.amount, 0) + 1
    cx.set_event_timer_at(payment.at + timedelta(seconds=40))
    if payment.remind_after:
        cx.set_timer(payment.remind_after)
    recent = [note.text for note in RECENT]
    return ["account", payment.card, state.count, str(state.spent), repr(before), str(first), recent, alike]


def remind(_: Account, cx: tarn.Context) -> Iterator[Row]:
    yield ["timer", cx.key.number, cx.timer.due_us // 1_000_000 if cx.timer.is_event_time else 0]


def add(total: Sum, payment: Payment) -> None:
    total.amount += payment.amount


def merge(earlier: Sum, later: Sum) -> None:
    earlier.amount += later.amount


def follow(payment: Payment, last: Account) -> Row:
    before, last.kept = last.kept, payment.id
    return ["sorted", payment.card, payment.id, before]


def check(named: tuple[Payment, str | None], _: None, limits: Mapping[str, int]) -> Row:
    return ["named", named[0].card, named[0].id, named[1], dict(limits)]


def saved() -> tarn.Job:
    job = tarn.Job("saved")
    names = job.source("names", tuple[int, str])
    limits = job.source("limits", tuple[str, int]).broadcast("all-limits")
    # A payment of nothing only moves the watermark.
    payments = job.source("payments", Payment, time="at", lag=20).filter(lambda it: it.amount, name="paid")
    by_card = payments.key_by(card_of)
    by_card.process(account, on_timer=remind).sink("out")

    def show(kind: str, windows: tuple[tarn.Stream[tarn.Window[Sum]], object]) -> None:
        rows = windows[0].map(lambda it: [kind, it.key.number, it.start_us // 1_000_000, it.value.amount], name=kind)
        rows.sink("out")

    show("window", by_card.window(60, add, name="windows"))
    show("session", by_card.session_window(60, add, merge, name="sessions"))
    by_card.sort_by_time("id", name="sort")[0].process(follow).sink("out")
    rolling, _ = by_card.rolling([200], "id", name="ranges")
    rolling.map(lambda it: ["rolling", it.record.card, it.record.id, it.aggregates[0].sum], name="rolling").sink("out")
    named = payments.key_by("card").join_table(names, lambda it, name: (it, name), name="name")
    named.process_with_broadcast(limits, check).sink("out")
    return job


if __name__ == "__main__":
    saved().main()
