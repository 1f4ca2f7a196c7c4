"""Reads Avro, writes it as Avro and as Protobuf, and reads both back."""

import argparse
import json
from datetime import datetime

import tarn
from google.protobuf.wrappers_pb2 import Int64Value

FIELDS = [
    {"name": "shop", "type": "string"},
    {"name": "cents", "type": "long"},
    {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}, "default": 0},
]
AVRO = json.dumps({"type": "record", "name": "Sale", "fields": FIELDS})
PROTO = 'syntax = "proto3"; package google.protobuf; message Int64Value { int64 value = 1; }'


class Sale(tarn.Record):
    shop: str
    cents: int
    at: datetime | int


def schemas(arguments: argparse.Namespace) -> tarn.Job:
    job, registry = tarn.Job("schemas"), tarn.SchemaRegistry(arguments.registry)
    sales = job.source("in", tarn.Avro(registry, AVRO, Sale))
    sales.sink("avro", tarn.Avro(registry, AVRO))
    amounts = sales.map(lambda sale: Int64Value(value=sale.cents)).key_by("value")
    amounts.sink("protobuf", tarn.Protobuf(Int64Value, registry, PROTO))
    job.source("avro", tarn.Avro(registry, AVRO, Sale)).sink("from-avro")
    job.source("protobuf", tarn.Protobuf(Int64Value, one_type=True)).map(lambda amount: amount.value).sink(
        "from-protobuf"
    )
    return job


parser = argparse.ArgumentParser()
parser.add_argument("registry")
tarn.main(schemas, parser)
