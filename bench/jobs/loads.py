"""Each job's input, and the output that a plain model of the job gives for it."""

import json
import struct
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from datetime import UTC, datetime
from random import Random
from typing import Any, NamedTuple

Message = tuple[bytes, bytes]
START_S, HOUR_MS, DAY_MS = 1_700_000_040, 3_600_000, 86_400_000
# The ids of the fraud example's schemas are their places here, from 1 on.
SCHEMAS = ("payment", "profile", "string")


class Load(NamedTuple):
    """Both are by stream. A stream of input is sent only once the job has read those before it."""

    inputs: dict[str, list[Message]]
    outputs: dict[str, list[Any]]


def uneven(draw: Random, count: int) -> int:
    """The first thousandth of the numbers below `count` get a tenth of the draws."""
    return int(count * draw.random() ** 3)


def message(key: object, value: object) -> Message:
    return str(key).encode(), json.dumps(value).encode()


def sales(draw: Random, count: int, keys: int, field: str) -> tuple[list[tuple[str, int]], list[Message]]:
    made = [(f"{field}-{uneven(draw, keys)}", round(draw.lognormvariate(7, 1))) for _ in range(count)]
    return made, [message(key, {field: key, "cents": cents}) for key, cents in made]


def totals(draw: Random, count: int, keys: int) -> Load:
    made, messages = sales(draw, count, keys, "shop")
    sums, rows = Counter[str](), []
    for shop, cents in made:
        sums[shop] += cents
        rows.append({"shop": shop, "cents": sums[shop]})
    return Load({"sales": messages}, {"totals": rows})


def tills(draw: Random, count: int, keys: int) -> Load:
    made, messages = sales(draw, count, keys, "shop")
    counts, rows = Counter[tuple[str, int]](), []
    for shop, cents in made:
        counts[shop, cents % 20] += 1
        rows.append([shop, cents, counts[shop, cents % 20]])
    return Load({"in": messages}, {"out": rows})


def cards(draw: Random, count: int, keys: int) -> Load:
    made, messages = sales(draw, count, keys, "card")
    recent, rows = defaultdict[str, deque[int]](lambda: deque(maxlen=10)), []
    for card, cents in made:
        is_suspicious = len(recent[card]) >= 3 and cents > 3 * max(recent[card])
        rows.append({"payment": {"card": card, "cents": cents}, "suspicious": is_suspicious})
        recent[card].append(cents)
    return Load({"payments": messages}, {"verdicts": rows})


def opaque(draw: Random, count: int, keys: int) -> Load:
    counts, messages, rows = Counter[int](), [], []
    for _ in range(count):
        counts[key := uneven(draw, keys)] += 1
        # Which of a key's messages are picked depends on their order, which only one partition keeps.
        messages.append((str(key).encode(), value := struct.pack("<Q", key) + draw.randbytes(1016)))
        if counts[key] % 10 == 1:
            rows.append(list(value[:16]))
    return Load({"in": messages}, {"out": rows})


def rides(draw: Random, count: int, keys: int, ending: Callable[[int], dict[str, Any]]) -> Load:
    """Rides are equally long, so that the order in which a bike's rides meet does not matter."""
    wear, arrivals, messages, worn = Counter[int](), Counter[tuple[str, int]](), [], []
    for id in range(count):
        bike, dock, at_s = uneven(draw, keys), f"dock-{uneven(draw, keys // 10)}", START_S + id // 1000
        ride = message(id, {"id": id, "bike": bike, "dock": dock, "minutes": 60, **ending(at_s)})
        messages += [ride] * (2 if id % 50 == 0 else 1)
        arrivals[dock, at_s // 60 * 60_000_000] += 1
        wear[bike] += 1
        worn += [bike] * (wear[bike] % 10 == 0)
    # These move every partition's watermark beyond the last window.
    for id in range(count, count + 100):
        last = {"id": id, "bike": keys + id, "dock": "last", "minutes": 0, **ending(START_S + count // 1000 + 600)}
        messages.append(message(id, last))
    windows = [{"key": key, "start_us": us, "end_us": us + 60_000_000, "value": n} for (key, us), n in arrivals.items()]
    return Load({"rides": messages}, {"worn-bikes": worn, "arrivals": windows})


def rust_rides(draw: Random, count: int, keys: int) -> Load:
    return rides(draw, count, keys, lambda at_s: {"ended_at_s": at_s})


def python_rides(draw: Random, count: int, keys: int) -> Load:
    return rides(draw, count, keys, lambda at_s: {"ended_at": datetime.fromtimestamp(at_s, UTC).isoformat()})


def nexmark(draw: Random, count: int, keys: int) -> Load:
    """Bids alone, 10,000 for each second. Only queries 1 and 2 are checked: the example's own tests check them all."""
    messages, euros, few = [], [], []
    for number in range(count):
        auction, bidder, price = uneven(draw, keys), uneven(draw, keys), draw.randrange(10**8)
        at_ms = 1000 * START_S + number // 10
        bid = {"auction": auction, "bidder": bidder, "price": price, "date_time": at_ms}
        messages.append(message(number, {"Bid": bid}))
        euros.append([auction, bidder, price * 908 // 1000, at_ms])
        few += [[auction, price]] * (auction % 123 == 0)
    return Load({"events": messages}, {"q1": euros, "q2": few})


def avro(schema: str, *fields: int | str) -> bytes:
    """With a registry's header. Numbers must not be negative, and text must be ASCII."""
    encoded = bytearray(struct.pack(">BI", 0, SCHEMAS.index(schema) + 1))
    for field in fields:
        number, text = (2 * len(field), field) if isinstance(field, str) else (2 * field, "")
        while number >= 0x80:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded += bytes([number]) + text.encode()
    return bytes(encoded)


class Rolling:
    """One key's payments within one range of time."""

    def __init__(self) -> None:
        self.payments, self.sum = deque[tuple[int, int]](), 0

    def add(self, at_ms: int, cents: int, range_ms: int) -> dict[str, float]:
        self.payments.append((at_ms, cents))
        self.sum += cents
        while self.payments[0][0] < at_ms - range_ms:
            self.sum -= self.payments.popleft()[1]
        return {"count": len(self.payments), "sum": self.sum, "mean": self.sum / len(self.payments)}


def fraud(draw: Random, count: int, keys: int) -> Load:
    """Sixty days of payments, no two of which have the same time."""
    homes = {f"card-{card}": draw.choice(["DE", "FR", "NL"]) for card in range(keys)}
    ranges, payments, rows = defaultdict[tuple[str, int], Rolling](Rolling), [], []
    for id in range(count):
        at_ms, cents = 1000 * START_S + id * (60 * DAY_MS // count), round(draw.lognormvariate(7.5, 1))
        card, merchant = f"card-{uneven(draw, keys)}", f"merchant-{uneven(draw, keys // 10)}"
        country = "US" if draw.random() < 0.1 else homes[card]
        payments.append((card.encode(), avro("payment", id, at_ms, card, merchant, cents, country)))
        by_card = [ranges[card, ms].add(at_ms, cents, ms) for ms in (DAY_MS, 7 * DAY_MS, 30 * DAY_MS)]
        by_merchant = [ranges[merchant, ms].add(at_ms, cents, ms) for ms in (HOUR_MS, DAY_MS)]
        alerts = ["large-abroad"] * (country == "US" and cents >= 3 * by_card[2]["mean"])
        row = {"id": id, "at_ms": at_ms, "card": card, "cents": cents, "country": country, "by_card": by_card}
        rows.append(row | {"by_merchant": by_merchant, "home_country": homes[card], "alerts": alerts})
    # These move every partition's watermark beyond the last payment, and get no rows themselves.
    last = avro("payment", count, 1000 * START_S + 60 * DAY_MS + 120_000, "last", "last", 1, "US")
    payments += [(str(key).encode(), last) for key in range(100)]
    profiles = [(avro("string", card), avro("profile", home)) for card, home in homes.items()]
    rules = [message("large-abroad", {"min_times_mean": 3, "is_abroad": True})]
    return Load({"rules": rules, "profiles": profiles, "payments": payments}, {"features": rows})
