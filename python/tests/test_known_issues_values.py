"""Open bugs of values and of formats; see docs/known-issues.md."""

import json
import sys
from pathlib import Path
from typing import Any

import tarn
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from known_issues import expect, known_issue, launch, running
from test_formats import read, registry

NOTES = """
from typing import Any
class Note(tarn.State):
    at: Any = None
def note(_: int, state: Note) -> list[str]:
    state.at = state.at or b"abc"
    return [type(state.at).__name__]
job = tarn.Job("notes")
job.source("in", int).key_by(lambda _: "a").process(note).sink("out")
"""


@known_issue("bytes under Any")
def test_bytes_under_any_that_are_set_to_what_is_shown_stay_bytes(tmp_path: Path) -> None:
    with launch(tmp_path, NOTES) as job:
        job.await_protection()
        job.send("in", 0)
        assert job.values("out", 1) == [["bytes"]]
        job.tarn("checkpoint")
        shown = json.loads(job.tarn("state", "note", "a"))["state"]["value"]
        job.tarn("state", "set", "note", "a", json.dumps(shown))
        job.send("in", 0)
        expect(job.values("out", 2)[1], ["bytes"], symptom=["str"])


ORDER = """syntax = "proto3";
message Order { map<string, string> tags = 1; message Item { int32 cents = 1; } message Note { string text = 1; } }"""
ITEM = """name: "order.proto" syntax: "proto3"
message_type { name: "Order" nested_type { name: "Item" field { name: "cents" number: 1 type: TYPE_INT32 } } }"""


@known_issue("nested types")
def test_a_nested_type_between_a_map_and_another_is_read() -> None:
    pool = descriptor_pool.DescriptorPool()
    pool.Add(text_format.Parse(ITEM, descriptor_pb2.FileDescriptorProto()))
    item: Any = message_factory.GetMessageClass(pool.FindMessageTypeByName("Order.Item"))
    # The indexes are 0 and 1, from a client that counts the map. A number in field 1 could be no `Note`.
    message = b"\0\0\0\0\1" + b"\4\0\2" + item(cents=5).SerializeToString()
    with registry(ORDER) as schemas:
        records, reasons = read(tarn.Protobuf(item, schemas), message)
    names_both = ["Order.Item" in it and "Order.Note" in it for it in reasons]
    expect((records, names_both), ([repr(item(cents=5))], []), symptom=([], [True]))


class Meddler:
    def __eq__(self, other: object) -> bool:
        sys._getframe(1).f_locals["it"]["cents"] = 0
        return True

    __hash__ = object.__hash__


MEDDLER = Meddler()


@known_issue("lent-record")
def test_a_filter_does_not_change_its_record_through_an_operator() -> None:
    job = tarn.Job("meddling")
    job.source("in", dict).filter(lambda it: it["cents"] == MEDDLER).sink("out")
    with running(job) as run:
        run.send("in", {"cents": 5})
        run.step_until("out", 1)
        expect(run.take("out"), [{"cents": 5}], symptom=[{"cents": 0}])
