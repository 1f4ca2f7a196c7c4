"""Random tables: with nulls, a few keys that have most rows, equal times, and disorder up to the watermark's lag."""

import json
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from decimal import Decimal
from random import Random
from typing import Any

from .expressions import TEXTS, Column

START = datetime(2024, 2, 28, 23, 59)
TYPES = {
    "id": ("BIGINT", "int"),
    "ts": ("TIMESTAMP", "time"),
    "k": ("INT", "int"),
    "name": ("TEXT", "text"),
    "n": ("BIGINT", "int"),
    "price": ("DECIMAL(9, 2)", "decimal"),
    "x": ("DOUBLE", "double"),
    "note": ("VARCHAR", "text"),
    "ok": ("BOOLEAN", "bool"),
    "seen": ("TIMESTAMP", "time"),
    "born": ("DATE", "date"),
}
COLUMNS = [Column(name, kind) for name, (_, kind) in TYPES.items()]
DEFINITIONS = ", ".join(f"{name} {written}" for name, (written, _) in TYPES.items())


@dataclass
class Table:
    name: str
    lag_s: int
    # Each with the time at which it is sent.
    rows: list[tuple[datetime, dict[str, Any]]]

    def declaration(self) -> str:
        watermark = f"ts - INTERVAL '{self.lag_s}' SECOND" if self.lag_s else "ts"
        return f"CREATE TABLE {self.name} ({DEFINITIONS}, WATERMARK FOR ts AS {watermark});"


def random_table(random: Random, name: str, count: int | None = None) -> Table:
    lag_s, null_share = random.choice([0, 2, 10]), random.choice([0, 0.1, 0.4])
    grain = random.choice([timedelta(seconds=1), timedelta(seconds=5), timedelta(microseconds=250_001)])
    rows = []
    for number in range(count or random.choice([3, 30, 80])):
        values = {
            "k": min(int(random.paretovariate(1)), 9),
            "name": TEXTS[min(int(random.paretovariate(0.7)), len(TEXTS) - 1)],
            "n": random.choice([0, 1, 2, random.randint(-9, 9), random.randint(-999, 999)]),
            "price": Decimal(random.choice([0, 50, 250, random.randint(-99_999, 99_999)])).scaleb(-2),
            "x": random.choice([0.0, -0.0, 0.5, -2.5, 0.1, round(random.uniform(-100, 100), 3)]),
            "note": random.choice(TEXTS),
            "ok": random.random() < 0.5,
            "seen": START
            + timedelta(days=random.choice([0, 1, -29, 307, -21_000]), milliseconds=random.randint(0, 99_999)),
            "born": date(2024, 1, 31) + timedelta(days=random.choice([0, 29, random.randint(-30_000, 900)])),
        }
        time = START + grain * random.randrange(timedelta(seconds=120) // grain)
        row = {"id": number, "ts": time} | {
            it: None if random.random() < null_share else value for it, value in values.items()
        }
        rows.append((time + timedelta(seconds=random.choice([0, lag_s, random.uniform(0, lag_s)])), row))
    return Table(name, lag_s, rows)


def message(random: Random, row: dict[str, Any]) -> str:
    """The row in one of the ways in which producers write it."""

    def written(value: Any) -> str:
        if isinstance(value, datetime):
            shifted = (value + timedelta(hours=2)).isoformat()
            return json.dumps(random.choice([str(value), f"{value.isoformat()}Z", f"{shifted}+02:00"]))
        if isinstance(value, Decimal):
            return random.choice([str(value), f'"{value}"'])
        return json.dumps(value, default=str, ensure_ascii=random.random() < 0.5)

    fields = [
        f'"{name}": {written(value)}' for name, value in row.items() if value is not None or random.random() < 0.5
    ]
    if random.random() < 0.2:
        fields.append('"other": {"id": [1, "}"]}')
        random.shuffle(fields)
    return "{" + ", ".join(fields) + "}"
