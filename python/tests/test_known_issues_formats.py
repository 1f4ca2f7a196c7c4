"""Open bugs in JSON, Avro, Protobuf and the schema registry; see docs/known-issues.md."""

import contextlib
import http.server
import json
import threading
from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

import pytest
import tarn
from google.protobuf.wrappers_pb2 import Int64Value, StringValue
from known_issues import expect, known_issue, running
from support import wait_for

Answer = Callable[[str], tuple[int, object]]
SET_ASIDE = "set aside"


def record(name: str, /, **fields: object) -> dict[str, Any]:
    return {"type": "record", "name": name, "fields": [{"name": it, "type": fields[it]} for it in fields]}


def enum(name: str, *symbols: str) -> dict[str, Any]:
    return {"type": "enum", "name": name, "symbols": symbols}


def entry(schema: object, **subjects: str) -> tuple[int, object]:
    """The registry's answer for a schema, with the subject of each type that it refers to."""
    references = [{"name": name, "subject": subject, "version": 1} for name, subject in subjects.items()]
    return 200, {"id": 1, "schema": json.dumps(schema), "references": references}


@contextlib.contextmanager
def registry(answer: Answer = lambda _: (200, {"id": 1})) -> Iterator[str]:
    """Gives the URL of a server that answers by each request's path."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("content-length", 0)))
            status, document = answer(self.path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

        do_POST = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def read(format: tarn.Format[Any], datum: bytes, given_up: Callable[[], object] = lambda: None) -> Any:
    """The `str` of a message's record, or the reason why it is a reject, or else what `given_up` gives."""
    job = tarn.Job("read")
    records, rejects = job.source_with_rejects("in", format)
    records.map(lambda it: str(it)).union(rejects.map(lambda it: f"{SET_ASIDE}: {it.reason}")).sink("out")
    with running(job) as run:
        run.send_message("in", b"\0\0\0\0\1" + datum)
        return wait_for(lambda: "".join(run.take("out")) or given_up())


def read_avro(answer: Answer, own: object, datum: bytes) -> Any:
    with registry(answer) as url:
        return read(tarn.Avro(tarn.SchemaRegistry(url), json.dumps(own)), datum)


def write(format: tarn.Format[Any], value: object) -> Any:
    job = tarn.Job("write", dead_letters="failed")
    job.source("in", int).map(lambda _: value).sink("out", format)
    with running(job) as run:
        run.send("in", 0)
        return wait_for(lambda: [it.value for it in run.take_messages("out")] or run.take("failed") and [SET_ASIDE])[0]


def write_avro(schema: object, value: object) -> Any:
    with registry() as url:
        written = write(tarn.Avro(tarn.SchemaRegistry(url), json.dumps(schema)), value)
    return written if written == SET_ASIDE else written[5:]


def expect_record(got: str, right: object, *, symptom: str) -> None:
    """`symptom` is a part of the reason for which the bug rejects the message."""
    expect(symptom if symptom in got else got, str(right), symptom=symptom)


@known_issue("formats-2")
def test_a_message_is_read_with_the_version_that_its_schema_refers_to() -> None:
    newer, lines = enum("Status", "CANCELLED", "OPEN"), {"type": "array", "items": "Line"}
    entries = {
        "ids": entry(record("Order", status="Status", lines=lines), Status="newer", Line="line"),
        "line": entry(record("Line", status="Status"), Status="older"),
        "older": entry(enum("Status", "OPEN")),
        "newer": entry(newer),
    }
    got = read_avro(lambda path: entries[path.split("/")[2]], record("Order", status=newer), b"\0\0")
    if not got.startswith(SET_ASIDE):
        expect(got, "{'status': 'CANCELLED'}", symptom="{'status': 'OPEN'}")


@known_issue("formats-3")
def test_a_string_is_not_read_as_the_bytes_of_a_decimal() -> None:
    own = record("Sale", price={"type": "bytes", "logicalType": "decimal", "precision": 8, "scale": 2})
    got = read_avro(lambda _: entry(record("Sale", price="string")), own, b"\x0a12.50")
    if not got.startswith(SET_ASIDE):
        expect(got, "{'price': Decimal('12.50')}", symptom="{'price': Decimal('2112952865.76')}")


@known_issue("formats-4")
def test_a_protobuf_sink_refuses_a_message_of_another_type() -> None:
    schema = 'syntax = "proto3"; package google.protobuf; message StringValue { string value = 1; }'
    with registry() as url:
        got = write(tarn.Protobuf(StringValue, tarn.SchemaRegistry(url), schema), Int64Value(value=7))
    expect(got, SET_ASIDE, symptom=b"\0\0\0\0\1\0\x08\x07")


@known_issue("formats-10")
def test_a_string_stays_one_in_a_union_with_a_date() -> None:
    schema = record("Attribute", value=["string", {"type": "int", "logicalType": "date"}])
    expect(write_avro(schema, {"value": "19700102"}), b"\0\x1019700102", symptom=b"\x02\x02")


@known_issue("inputs-4")
def test_an_avro_sink_fills_in_the_default_of_bytes() -> None:
    schema = record("Sale") | {"fields": [{"name": "tag", "type": "bytes", "default": "\u00ff"}]}
    expect(write_avro(schema, {}), b"\x02\xff", symptom=SET_ASIDE)


@known_issue("formats-1")
def test_a_reference_may_name_a_type_that_is_declared_inside_another() -> None:
    entries = {
        "ids": entry(record("Sale", n="long", account="Account"), Account="account"),
        "account": entry(record("Account", home="Currency", balance="Money"), Money="money"),
        "money": entry(record("Money", currency=enum("Currency", "EUR"))),
    }
    # Each run refuses the schema about every other time, so no test has the luck to pass them all.
    for _ in range(100):
        got = read_avro(lambda path: entries[path.split("/")[2]], record("Sale", n="long"), b"\x02\0\0")
        expect_record(got, {"n": 1}, symptom="no valid Avro schema")


@known_issue("formats-17")
def test_an_avro_record_may_nest_ten_deep() -> None:
    schema = record("Comment", replies=["null", {"type": "array", "items": "Comment"}])
    thread: dict[str, Any] = {"replies": None}
    for _ in range(9):
        thread = {"replies": [thread]}
    expect_record(read_avro(lambda _: entry(schema), schema, write_avro(schema, thread)), thread, symptom="recursion")


@known_issue("formats-20")
def test_a_field_of_a_protobuf_edition_may_have_a_default() -> None:
    schema = 'edition = "2023";\npackage google.protobuf;\nmessage Int64Value {\nint64 value = 1 [default = 5];\n}\n'
    with registry(lambda _: (200, {"schemaType": "PROTOBUF", "schema": schema})) as url:
        got = read(tarn.Protobuf(Int64Value, tarn.SchemaRegistry(url)), b"\0\x08\x07")
    expect_record(got, Int64Value(value=7), symptom="not allowed in proto3")


@known_issue("formats-22")
def test_an_avro_type_without_a_namespace_may_be_named_inside_one() -> None:
    money = record("Money", cents="long")
    writer, own = (record("shop.Sale", price=it, tax="Money") for it in (money | {"namespace": ""}, money))
    got = read_avro(lambda _: entry(writer), own, b"\x0a\x02")
    expect_record(got, {"price": {"cents": 5}, "tax": {"cents": 1}}, symptom="no valid Avro schema")


MONEY = record("Money", cents="long")
SALE = record("Sale", price=MONEY)


def soft_deleted(path: str) -> tuple[int, object]:
    if path.startswith("/schemas"):
        return entry(record("Sale", price="Money"), Money="money")
    return entry(MONEY) if "deleted=true" in path else (404, {"error_code": 40401})


@pytest.mark.parametrize(
    ("servers", "right"),
    [
        pytest.param([lambda _: (404, {"error_code": 40402})], SET_ASIDE, marks=known_issue("formats-14")),
        pytest.param([soft_deleted], "{'price'", marks=known_issue("formats-15")),
        pytest.param([lambda _: (404, "no route"), lambda _: entry(SALE)], "{'price'", marks=known_issue("formats-18")),
    ],
)
def test_a_registrys_404_does_not_hold_a_partition_up(servers: list[Answer], right: str) -> None:
    tries: list[str] = []

    def first(path: str) -> tuple[int, object]:
        tries.extend([path] * path.startswith("/schemas"))
        return servers[0](path)

    with contextlib.ExitStack() as stack:
        urls = ",".join(stack.enter_context(registry(it)) for it in [first, *servers[1:]])
        format = tarn.Avro(tarn.SchemaRegistry(urls, unknown_id_timeout=0.001), json.dumps(SALE))
        got = read(format, b"\x0a", given_up=lambda: len(tries) > 3 and "still asking")
    expect(got.split(":")[0], right, symptom="still asking")


@known_issue("clients-109")
def test_a_json_sink_does_not_round_an_offset_with_seconds() -> None:
    got = write(tarn.Json(datetime), datetime(1910, 1, 1, tzinfo=ZoneInfo("Europe/Moscow")))
    expect(got, SET_ASIDE, b'"1909-12-31T21:29:43Z"', symptom=b'"1910-01-01T00:00:00+02:30"')


class Payment(tarn.Record):
    id: str


@known_issue("serving-24")
def test_half_an_emoji_in_a_field_that_is_ignored_is_not_called_truncated() -> None:
    job = tarn.Job("read")
    records, rejects = job.source_with_rejects("in", Payment)
    records.map(lambda it: it.id).union(rejects.map(lambda it: it.reason)).sink("out")
    with running(job) as run:
        run.send_message("in", rb'{"id": "a1", "note": "thanks \ud83d"}')
        expect_record(run.take("out")[0], "a1", symptom="truncated")
