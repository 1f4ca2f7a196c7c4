"""Shows the records of each stream in STREAMS. With HAS_GROWN, its types have a field that the backfill's lacked."""

import os
import uuid
from datetime import UTC, datetime
from typing import Any

import msgspec
import tarn


class Sale(tarn.Record, kw_only=True):
    at: datetime
    card: str
    price: float
    note: str | None = None
    channel: str = "shop"
    if "HAS_GROWN" in os.environ:
        country: str = "DK"


class Payment(Sale, kw_only=True):
    id: int


class Order(Sale, kw_only=True):
    number: int


class Visit(Sale, kw_only=True):
    id: str | None = msgspec.field(default_factory=lambda: str(uuid.uuid4()))


KINDS: dict[str, type[Sale]] = {"sales": Sale, "orders": Order, "visits": Visit}


def show(it: Sale) -> dict[str, Any]:
    return {"shown": f"{it.at.astimezone(UTC)} {it.card} {it.price} {it.note or None!r} {it.channel}"}


job = tarn.Job("exports", dead_letters="failed", version=1 + ("HAS_GROWN" in os.environ))
for stream in os.environ["STREAMS"].split():
    records = job.source(stream, KINDS.get(stream.split("-")[-1], Payment), time="at", lag=0)
    records.map(show, name=f"show-{stream}").sink(f"{stream}-shown")

if __name__ == "__main__":
    job.main()
