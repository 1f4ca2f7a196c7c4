"""Messages as other clients write them: Avro that is only bytes, and Protobuf with wider numbers than the job's."""

import contextlib
from typing import Any

import pytest
import tarn
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from tarn.testing import TestRun
from test_formats import read, registry

HEADER = b"\0\0\0\0\1"
PAYMENT = """name: "payment.proto" syntax: "proto3" message_type { name: "Payment"
    field { name: "cents" number: 1 type: TYPE_%(kind)s }
    field { name: "fees" number: 2 type: TYPE_%(kind)s label: LABEL_REPEATED }
    field { name: "refund" number: 3 type: TYPE_MESSAGE type_name: ".Payment" }
    field { name: "newer" number: %(newer)d type: TYPE_INT64 } }"""


def test_a_message_whose_avro_schema_is_just_bytes_has_no_length() -> None:
    values = [b"hello", b"\4ab", b""]
    with registry('"bytes"') as schemas:
        records, _ = read(tarn.Avro(schemas, '"bytes"'), *(HEADER + it for it in values))
        assert sorted(records) == sorted(map(repr, values))
        job = tarn.Job("bytes")
        job.source("in", str).map(lambda it: it.encode()).sink("out", tarn.Avro(schemas, '"bytes"'))
        with contextlib.closing(TestRun(job, parallelism=1)) as run:
            run.send("in", "hello")
            run.step_until("out", 1)
            assert [it.value[len(HEADER) :] for it in run.take_messages("out") if it.value] == [b"hello"]


def payment_of(kind: str, newer: int) -> Any:
    pool = descriptor_pool.DescriptorPool()
    pool.Add(text_format.Parse(PAYMENT % {"kind": kind, "newer": newer}, descriptor_pb2.FileDescriptorProto()))
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("Payment"))


@pytest.mark.parametrize(("kind", "held"), [("INT", -(2**31)), ("SINT", -(2**31)), ("UINT", 2**32 - 1)])
def test_a_number_that_its_writer_has_widened_is_not_cut_to_32_bits(kind: str, held: int) -> None:
    own, wider = payment_of(f"{kind}32", 4), payment_of(f"{kind}64", 5)
    cut = [wider(cents=2**32 + 5), wider(fees=[1, 2**32 + 2**30]), wider(refund=wider(cents=2**40))]
    messages = [HEADER + b"\0" + it.SerializeToString() for it in [*cut, wider(cents=held, fees=[held], newer=2**40)]]
    with registry('syntax = "proto3"; message Payment { int64 cents = 1; }') as schemas:
        records, reasons = read(tarn.Protobuf(own, schemas), *messages)
    assert records == [repr(own(cents=held, fees=[held]))]
    assert len(reasons) == len(cut) and all("beyond the 32 bits" in it for it in reasons)
