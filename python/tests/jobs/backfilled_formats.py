"""Reads and writes the formats that need a schema registry, and has the stages that hold records back."""

import json
from datetime import datetime
from typing import Any

import tarn
from google.protobuf.descriptor_pb2 import EnumValueDescriptorProto as Label

FIELDS = [
    {"name": "id", "type": "long"},
    {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
    {"name": "country", "type": "string", "default": "unknown"},
]
AVRO = json.dumps({"type": "record", "name": "Sale", "fields": FIELDS})


class Sale(tarn.Record):
    id: int
    at: datetime
    country: str


def check(sale: Sale) -> Sale:
    assert sale.id != 2
    return sale


def pair(joined: tarn.Joined[Sale, Sale]) -> dict[str, Any]:
    return {"ids": [joined.left.id, joined.right.id], "mixed": {1: 1.5, 2: "two", 3: None}[joined.left.id]}


job, registry = tarn.Job("formats", dead_letters="failed"), tarn.SchemaRegistry("http://unused.invalid")
sales = job.source("sales", tarn.Avro(registry, AVRO, Sale), time="at").key_by("country")
sales.map(check).key_by("country").reorder("id", first=1, name="line").sink("ordered", tarn.Avro(registry, AVRO))
sales.interval_join(sales, before=0, after=1800, name="join")[0].map(pair).sink("pairs")
labels = job.source("labels", tarn.WithMetadata(tarn.Protobuf(Label, one_type=True)))
labels.map(lambda it: it.value and f"{it.key!r} {it.value.name} {it.value.number}").sink("texts", tarn.Text())

if __name__ == "__main__":
    job.main()
