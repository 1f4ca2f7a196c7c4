"""JSON, Avro and Protobuf give each value exactly or set it aside, and a registry holds up nothing for good."""

import contextlib
import http.server
import json
import threading
from collections.abc import Callable, Iterator
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

import numpy
import pytest
import tarn
from google.protobuf.struct_pb2 import ListValue, Struct
from google.protobuf.wrappers_pb2 import Int64Value, StringValue
from known_issues import running
from support import wait_for
from tarn import _json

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


@pytest.mark.parametrize(
    ("symbols", "datum", "status"),
    [(["CANCELLED", "OPEN"], b"\0\0", None), (["OPEN", "PAID"], b"\0\0", "OPEN"), (["OPEN", "PAID"], b"\2\0", "PAID")],
)
def test_two_versions_of_a_type_must_agree_on_a_message(symbols: list[str], datum: bytes, status: str | None) -> None:
    newer, lines = enum("Status", *symbols), {"type": "array", "items": "Line"}
    entries = {
        "ids": entry(record("Order", status="Status", lines=lines), Status="newer", Line="line"),
        "line": entry(record("Line", status="Status"), Status="older"),
        "older": entry(enum("Status", "OPEN")),
        "newer": entry(newer),
    }
    got = read_avro(lambda path: entries[path.split("/")[2]], record("Order", status=newer), datum)
    assert got == str({"status": status}) if status else "several versions of one type" in got


def test_two_versions_of_a_file_may_differ_in_many_types_beside_a_nan() -> None:
    def common(*symbols: str) -> Any:
        return record("Common", **{f"e{n}": enum(f"E{n}", *symbols) for n in range(8)})

    entries = {
        "ids": entry(record("Order", price="float", common="Common", line="Line"), Common="newer", Line="line"),
        "line": entry(record("Line", common="Common"), Common="older"),
        "older": entry(common("OPEN")),
        "newer": entry(common("OPEN", "PAID")),
    }
    datum = b"\x00\x00\xc0\x7f" + bytes(16)
    assert (
        read_avro(lambda path: entries[path.split("/")[2]], record("Order", price="float"), datum) == "{'price': nan}"
    )


def logical(kind: str, name: str, **more: object) -> dict[str, Any]:
    return {"type": kind, "logicalType": name, **more}


def fixed(name: str, size: int, kind: dict[str, Any]) -> dict[str, Any]:
    return kind | {"type": "fixed", "name": name, "size": size}


DECIMAL, DATE = logical("bytes", "decimal", precision=8, scale=2), logical("int", "date")
DURATION = fixed("Span", 12, logical("", "duration"))


@pytest.mark.parametrize(
    ("writer", "own", "datum", "expected"),
    [
        ("string", DECIMAL, b"\x0a12.50", "string cannot be read as decimal"),
        (DECIMAL, "string", b"\x021", "cannot be read as string"),
        ("bytes", DECIMAL, b"\x0a12.50", "no decimal of up to 8 digits"),
        (DECIMAL | {"scale": -2}, DECIMAL, b"\x02\x05", "500.00"),
        (DECIMAL | {"scale": 1.5}, DECIMAL, b"\x02\x05", "cannot be given with scale 2"),
        (fixed("Dollars", 1, DECIMAL), fixed("Euros", 2, DECIMAL | {"scale": 3}), b"\x05", "cannot be read as Euros"),
        ("int", logical("long", "timestamp-millis"), b"\x02", "int cannot be read as timestamp-millis"),
        ("int", "float", b"\x82\x80\x80\x10", "cannot hold 16777217 exactly"),
        ("int", ["float", "long"], b"\x82\x80\x80\x10", "16777217"),
        (fixed("Span", 1, {}), DURATION, b"\x01", "has 12 bytes"),
        (DURATION, DURATION, b"\x01" + bytes(11), "cannot hold months"),
    ],
)
def test_a_source_converts_only_what_is_exact(writer: object, own: object, datum: bytes, expected: str) -> None:
    got = read_avro(lambda _: entry(writer), own, datum)
    assert got == expected if expected[0].isdigit() else got.startswith(SET_ASIDE) and expected in got


@pytest.mark.parametrize(
    ("cls", "body", "expected"),
    [
        (Int64Value, b"\x08\x07\x12\x01x", "value: 7"),
        (Int64Value, b"\x0a\x01x", "has another type than google.protobuf.Int64Value.value"),
        (ListValue, b"\x0a\x02\x18\x07", "has another type than google.protobuf.Value.string_value"),
        (Struct, b"\x0a\x07\x0a\x01k\x12\x02\x18\x07", "has another type than google.protobuf.Value.string_value"),
    ],
)
def test_a_protobuf_field_may_be_unknown_but_not_of_another_type(cls: Any, body: bytes, expected: str) -> None:
    assert expected in read(tarn.Protobuf(cls, one_type=True), b"\0" + body)


def test_a_protobuf_sink_refuses_a_message_of_another_type() -> None:
    schema = 'syntax = "proto3"; package google.protobuf; message StringValue { string value = 1; }'
    with registry() as url:
        got = write(tarn.Protobuf(StringValue, tarn.SchemaRegistry(url), schema), Int64Value(value=7))
    assert got == SET_ASIDE


@pytest.mark.parametrize(
    "field", ["int64 value = 2", "sint64 value = 1", "repeated int64 value = 1", "string text = 1"]
)
def test_a_protobuf_sink_refuses_a_schema_that_its_class_contradicts(field: str) -> None:
    schema = f'syntax = "proto3"; package google.protobuf; message Int64Value {{ {field}; }}'
    with registry() as url, pytest.raises(ValueError, match='is "int64 = 1" in its class'):
        write(tarn.Protobuf(Int64Value, tarn.SchemaRegistry(url), schema), Int64Value(value=7))


@pytest.mark.parametrize(
    ("schema", "value", "expected"),
    [
        (["string", DATE], "19700102", b"\0\x1019700102"),
        ([DATE, "string"], "1970-01-02", b"\2\x141970-01-02"),
        (["string", DATE], date(1970, 1, 2), b"\2\2"),
        (DATE, "1970-01-02", b"\2"),
        (DATE, "19700102", SET_ASIDE),
        (logical("string", "uuid"), "n/a", SET_ASIDE),
        ([enum("Card", "NONE"), enum("Cash", "NONE")], "NONE", SET_ASIDE),
        ([enum("Card", "NONE"), enum("Cash", "NONE")], ("Cash", "NONE"), b"\2\0"),
        ([record("Note", text=["null", "string"]), {"type": "map", "values": "string"}], {}, b"\2\0"),
        (["float", "long"], 16777217.0, b"\2\x82\x80\x80\x10"),
        (fixed("Cents", 1, DECIMAL), Decimal("12.50"), SET_ASIDE),
        (DURATION, timedelta(days=-1), SET_ASIDE),
        ("long", numpy.timedelta64(5000, "ns"), SET_ASIDE),
        (logical("long", "local-timestamp-micros"), numpy.datetime64(5000, "ns"), b"\x0a"),
    ],
)
def test_a_sink_writes_a_value_as_its_own_type(schema: object, value: object, expected: object) -> None:
    assert write_avro(schema, value) == expected


@pytest.mark.parametrize(
    ("kind", "default", "expected"),
    [("bytes", "\u00ff", b"\x02\xff"), (DECIMAL, "\0\u0096", b"\x04\0\x96"), (DECIMAL, "0.00", SET_ASIDE)],
)
def test_an_avro_sink_fills_in_the_default_of_bytes(kind: object, default: str, expected: object) -> None:
    assert write_avro(record("Sale") | {"fields": [{"name": "tag", "type": kind, "default": default}]}, {}) == expected


def test_records_that_differ_only_in_their_last_field_are_told_apart_at_any_depth() -> None:
    odd = record("Odd", inner=["null", "Even", "Odd"], kind=enum("OddKind", "ODD"))
    value: object = None
    for _ in range(100):
        value = {"inner": value, "kind": "EVEN"}
    schema = record("Even", inner=["null", "Even", odd], kind=enum("EvenKind", "EVEN"))
    assert write_avro(schema, value) == b"\2" * 99 + bytes(101)


def test_a_reference_may_name_a_type_that_is_declared_inside_another() -> None:
    entries = {
        "ids": entry(record("Sale", n="long", account="Account"), Account="account"),
        "account": entry(record("Account", home="Currency", balance="Money"), Money="money"),
        "money": entry(record("Money", currency=enum("Currency", "EUR"))),
    }
    # The order of a hash map must not matter, and each run has another.
    for _ in range(100):
        got = read_avro(lambda path: entries[path.split("/")[2]], record("Sale", n="long"), b"\x02\0\0")
        assert got == str({"n": 1})


def test_an_avro_record_may_nest_fifty_deep() -> None:
    schema = record("Comment", replies=["null", {"type": "array", "items": "Comment"}])
    thread: dict[str, Any] = {"replies": None}
    for _ in range(49):
        thread = {"replies": [thread]}
    assert read_avro(lambda _: entry(schema), schema, write_avro(schema, thread)) == str(thread)
    assert "over 128 records" in read_avro(lambda _: entry(schema), schema, b"\2\2" * 100_000)


def test_a_field_of_a_protobuf_edition_may_have_a_default() -> None:
    schema = 'edition = "2023";\npackage google.protobuf;\nmessage Int64Value {\nint64 value = 1 [default = 5];\n}\n'
    with registry(lambda _: (200, {"schemaType": "PROTOBUF", "schema": schema})) as url:
        got = read(tarn.Protobuf(Int64Value, tarn.SchemaRegistry(url)), b"\0\x08\x07")
    assert got == str(Int64Value(value=7))


def test_an_avro_type_without_a_namespace_may_be_named_inside_one() -> None:
    money = record("Money", cents="long")
    writer, own = (record("shop.Sale", price=it, tax="Money") for it in (money | {"namespace": ""}, money))
    sale = {"price": {"cents": 5}, "tax": {"cents": 1}}
    for schema in (own, writer):
        assert read_avro(lambda _: entry(writer), schema, write_avro(schema, sale)) == str(sale)


MONEY = record("Money", cents="long")
SALE = record("Sale", price=MONEY)


def gateway(status: int) -> Answer:
    return lambda _: (status, "no route")


def soft_deleted(path: str) -> tuple[int, object]:
    if path.startswith("/schemas"):
        return entry(record("Sale", price="Money"), Money="money")
    return entry(MONEY) if "deleted=true" in path else (404, {"error_code": 40401})


@pytest.mark.parametrize(
    ("servers", "right"),
    [
        ([lambda _: (404, {"error_code": 40402})], SET_ASIDE),
        ([lambda path: soft_deleted(path.split("?")[0])], SET_ASIDE),
        ([soft_deleted], "{'price'"),
        *(([gateway(it), lambda _: entry(SALE)], "{'price'") for it in (200, 403, 404, 429)),
        ([lambda _: (404, "request 1404031 has no route")], "still asking"),
    ],
)
def test_a_partition_waits_only_while_no_registry_has_answered(servers: list[Answer], right: str) -> None:
    tries: list[str] = []

    def first(path: str) -> tuple[int, object]:
        tries.extend([path] * path.startswith("/schemas"))
        return servers[0](path)

    with contextlib.ExitStack() as stack:
        urls = ",".join(stack.enter_context(registry(it)) for it in [first, *servers[1:]])
        format = tarn.Avro(tarn.SchemaRegistry(urls, unknown_id_timeout=0.001), json.dumps(SALE))
        got = read(format, b"\x0a", given_up=lambda: len(tries) > 3 and "still asking")
    assert got.split(":")[0] == right


MOSCOW, TOKYO_NOON = datetime(1910, 1, 1, tzinfo=ZoneInfo("Europe/Moscow")), time(12, tzinfo=ZoneInfo("Asia/Tokyo"))


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (MOSCOW, SET_ASIDE),
        ({MOSCOW: 1}, SET_ASIDE),
        (MOSCOW.replace(tzinfo=timezone(timedelta(seconds=10))), SET_ASIDE),
        (MOSCOW.replace(year=2020), b'"2020-01-01T00:00:00+03:00"'),
        ([TOKYO_NOON], SET_ASIDE),
        (numpy.timedelta64(5 * 10**9, "ns"), b'"PT5S"'),
        (numpy.array([10**9, "NaT"], "M8[ns]"), b'["1970-01-01T00:00:01",null]'),
        (numpy.array([(7, 10**9)], "i8,m8[ns]")[0], b'[7,"PT1S"]'),
        (numpy.datetime64(1, "ns"), SET_ASIDE),
        (numpy.datetime64("20000-01-01"), SET_ASIDE),
        (numpy.timedelta64(1, "M"), SET_ASIDE),
    ],
)
def test_a_json_sink_changes_no_time(value: object, expected: object) -> None:
    assert write(tarn.Json(), value) == expected


def test_a_row_changes_no_time() -> None:
    assert _json.row({"wait": numpy.timedelta64(5 * 10**9, "ns")}) == _json.row({"wait": timedelta(seconds=5)})
    with pytest.raises(ValueError, match="no offset in the zone Asia/Tokyo"):
        _json.row({"opens": TOKYO_NOON})


def test_numpys_time_is_still_one_after_a_shuffle() -> None:
    job = tarn.Job("shuffle")
    job.source("in", int).map(lambda it: numpy.timedelta64(it, "ns")).key_by(lambda _: 0).map(lambda it: it).sink("out")
    with running(job, parallelism=2) as run:
        run.send("in", 5 * 10**9)
        assert run.take("out") == ["PT5S"]


class Payment(tarn.Record):
    id: str


@pytest.mark.parametrize(
    ("payload", "expected"),
    [
        (rb'{"id": "a1", "note": "thanks \ud83d"}', "a1"),
        (rb'{"note": ["\uDE00 and \ud83d\n"], "id": "\ud83d\ude00 \\ud83d"}', "\U0001f600 \\ud83d"),
        (rb'{"id": "a\ud83d"}', "DecodeError: JSON has text with half of a surrogate pair"),
        (rb'{"note": "\ud83d", "id": 5}', "ValidationError: Expected `str`, got `int` - at `$.id`"),
    ],
)
def test_half_an_emoji_matters_only_in_a_field_that_is_read(payload: bytes, expected: str) -> None:
    job = tarn.Job("read")
    records, rejects = job.source_with_rejects("in", Payment)
    records.map(lambda it: it.id).union(rejects.map(lambda it: it.reason)).sink("out")
    with running(job) as run:
        run.send_message("in", payload)
        assert run.take("out")[0].split(";")[0] == expected
