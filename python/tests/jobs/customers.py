"""Answers each probe with its key's row in a table from Debezium. `crates/tarn-cli/tests/jobs/customers.rs` is its twin."""

import os
from datetime import date, datetime, time
from decimal import Decimal
from typing import Any
from uuid import UUID

import tarn


class Customer(tarn.Record):
    blocked: bool | None
    tier: int | None
    credit: Decimal | None
    ratio: Decimal | None
    score: float | None
    born: date | None
    seen: datetime | None
    joined: datetime | None
    paid: datetime | None
    opens: time | None
    token: UUID | None
    notes: str | None
    tags: list[str | None] | None
    counts: list[int] | None
    extra: Any
    photo: bytes | None


class Probe(tarn.Record):
    number: int
    id: int
    at: int


def answer(probe: Probe, row: Customer | None) -> dict[str, Any]:
    return {"number": probe.number, "row": row}


job = tarn.Job("python")
asks = job.source("asks", Probe).key_by("id")
probes = job.source("probes", Probe, time="at").key_by("id")
options: dict[str, dict[str, Any]] = {
    "json": {},
    "avro": {"registry": tarn.SchemaRegistry()},
    "bare": {"columns": os.environ["ENCODED_COLUMNS"]},
}
for kind, given in options.items():
    topic, format = f"{kind}.public.customers", tarn.Debezium(int, Customer, export_time="changed_at", **given)
    asks.join_table(job.source(topic, format), answer, name=f"now-{kind}").sink(f"python-now-{kind}")
    if kind != "bare":
        changes = job.source(topic, format, name=f"versions-{kind}", time="time_us")
        probes.join_as_of(changes, answer, name=f"then-{kind}")[0].sink(f"python-then-{kind}")
job.main()
