"""Random keys of every type. Each goes to a stage whose hint has its type, and to one that has no hint.

A record is the place of a key, and becomes that key's state.
"""

import dataclasses
import enum
import json
import math
import random
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import tarn


class Tier(enum.Enum):
    GOLD = "gold"


class Seat(NamedTuple):
    row: int
    side: str


@dataclasses.dataclass(frozen=True)
class Account:
    bank: UUID | str
    number: int


def draw(chance: random.Random) -> Iterator[tuple[Any, Any, str]]:
    """Each with its hint, and its JSON."""
    digits, small = str(chance.randrange(10**7, 10**8)), chance.randrange(2, 1000)
    uuid, day = UUID(int=chance.getrandbits(128)), date(2000, 1, 1) + timedelta(small)
    plain: list[tuple[Any, Any]] = [
        # Its bytes are eight digits too.
        (int, int.from_bytes(digits.encode())),
        (int, chance.getrandbits(100) - 2**99),
        (float, small / 8 + 1 / 16),
        (float, -float(small)),
        (float, -small),
        (bool, True),
        # The hint is wrong.
        (str, small),
        (str, f"größe {small}"),
        (str, f'"{small}"'),
        (str | int | None, int(digits)),
        (str | int | None, digits),
        (str | int | None, None),
        (str | int | None, "null"),
        (tuple[str, int], (digits, small)),
        (list[int], [small, -1]),
        (Seat, Seat(small, "left")),
    ]
    yield from ((hint, key, json.dumps(key)) for hint, key in plain)
    yield float, math.inf, '"Infinity"'
    yield bytes, f"raw {small}".encode(), f'"raw {small}"'
    yield bytes, bytes([0, 255, small % 256]), f"[0,255,{small % 256}]"
    yield UUID, uuid, f'"{uuid}"'
    yield Decimal, Decimal(f"{digits * 3}.50"), f'"{digits * 3}.5"'
    yield date, day, f'"{day}"'
    yield datetime, datetime(day.year, day.month, day.day, 12, tzinfo=UTC), f'"{day}T12:00:00Z"'
    yield Tier, Tier.GOLD, '"gold"'
    yield tuple[UUID, date], (uuid, day), f'["{uuid}","{day}"]'
    yield Account, Account(uuid, small), f'{{"bank":"{uuid}","number":{small}}}'


CASES = list({repr(it[1]): it for seed in range(2) for it in draw(random.Random(seed))}.values())
HINTS = list(dict.fromkeys(hint for hint, _, _ in CASES))


class Last(tarn.State):
    place: int = -1


def keep(place: int, last: Last) -> int:
    last.place = place
    return place


def key_of(hint: Any) -> Any:
    def key(place: int) -> Any:
        return CASES[place][1]

    key.__annotations__["return"] = hint
    return key


def has_hint(hint: Any) -> Any:
    return lambda place: CASES[place][0] == hint


if __name__ == "__main__":
    job = tarn.Job("spelt")
    places = job.source("in", int)
    places.key_by(key_of(Any)).process(keep, name="loose").sink("loose")
    for number, hint in enumerate(HINTS):
        own = places.filter(has_hint(hint), name=f"choose-{number}")
        own.key_by(key_of(hint)).process(keep, name=f"typed-{number}").sink("typed")
    job.main()
