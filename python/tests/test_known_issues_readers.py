"""Open bugs of what formats read; see docs/known-issues.md."""

from typing import Any

import tarn
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from known_issues import expect, known_issue, running
from test_formats import read, registry

SALE = """name: "sale.proto" syntax: "proto3"
message_type { name: "Sale" field { name: "cents" number: 1 type: TYPE_INT32 } }"""


@known_issue("clients-604")
def test_a_field_that_its_writer_has_made_a_sint32_is_not_read_as_an_int32() -> None:
    pool = descriptor_pool.DescriptorPool()
    pool.Add(text_format.Parse(SALE, descriptor_pb2.FileDescriptorProto()))
    sale: Any = message_factory.GetMessageClass(pool.FindMessageTypeByName("Sale"))
    with registry('syntax = "proto3"; message Sale { sint32 cents = 1; }') as schemas:
        records, _ = read(tarn.Protobuf(sale, schemas), b"\0\0\0\0\1\0" + b"\x08\x0a")
    expect(records, [], [repr(sale(cents=5))], symptom=[repr(sale(cents=10))])


class Card(tarn.Record):
    is_blocked: bool = False


@known_issue("reports-504")
def test_a_tables_value_in_an_envelope_is_no_record_of_defaults() -> None:
    job = tarn.Job("cards")
    cards, rejects = job.source_with_rejects("in", tarn.Changelog(tarn.Text(), tarn.Json(Card)))
    cards.sink("out")
    rejects.map(lambda it: it.reason).sink("rejects")
    with running(job) as run:
        run.send_message("in", b'{"data": {"is_blocked": true}}', key="a")
        expect(run.take("out"), [], symptom=[["a", {"is_blocked": False}]])
