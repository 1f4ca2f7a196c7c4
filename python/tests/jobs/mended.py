"""Gives each card a random state that columns cannot hold exactly, with MARK at one place in it, and shows that state."""

import enum
import random
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import tarn

MARK = 123456
NOON = datetime(2031, 5, 1, 12)


class Kind(enum.Enum):
    DEBIT = "debit"


class Payment(tarn.Record):
    card: int
    kind: Kind = Kind.DEBIT
    token: UUID | None = None


@dataclass
class Profile:
    limit: int
    rate: float
    until: datetime | None
    extra: Any


class Card(tarn.State):
    own: Profile | None = None
    past: list[Profile] | None = None
    by_shop: dict[int, tuple[Profile, float]] | None = None


def anything(draw: random.Random, depth: int, is_marked: bool) -> Any:
    if depth == 0:
        return MARK if is_marked else draw.choice([Decimal("12.50"), b"ab", NOON, 2**70, Kind.DEBIT, 0.1, None, (1,)])
    place = draw.randrange(3)
    parts = [anything(draw, depth - 1, is_marked and it == place) for it in range(3)]
    return draw.choice(
        [parts, tuple(parts), dict(enumerate(parts)), Profile(1, 2, None, parts), [Counter("a"), *parts]]
    )


def show(payment: Payment, card: Card) -> str:
    if card.own is None:
        draw, times = random.Random(payment.card), [None, NOON, NOON.replace(tzinfo=ZoneInfo("Europe/Copenhagen"))]
        place = draw.randrange(10)
        extras = [anything(draw, draw.randrange(4), it + 5 == place) for it in range(5)]
        all = [
            Profile(MARK if it == place else 1, draw.choice([1, 0.5]), draw.choice(times), extras[it])
            for it in range(5)
        ]
        card.own, card.past, card.by_shop = all[0], all[1:3], {7: (all[3], 1), 3: (all[4], 0.5)}
    return f"{payment.card} {card}"


def count(payment: Payment, seen: list[int]) -> int:
    seen.append(payment.card)
    return len(seen)


job = tarn.Job("mended")
payments = job.source("payments", Payment)
payments.key_by("card").process(show).sink("shown")
payments.key_by(lambda it: it.kind).process(count).sink("counts")

if __name__ == "__main__":
    job.main()
