"""Input as other people's producers write it."""

import contextlib
import dataclasses
import http.server
import io
import json
import threading
from collections.abc import Iterator
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple, TypedDict
from uuid import UUID

import fastavro
import msgspec
import pytest
import tarn
from google.protobuf.descriptor_pb2 import DescriptorProto
from google.protobuf.wrappers_pb2 import StringValue
from support import Launcher
from tarn.testing import JobFailed, TestRun


@contextlib.contextmanager
def registry(*schemas: object) -> Iterator[tarn.SchemaRegistry]:
    """Has these under the ids 1, 2 and so on, and gives a sink the id 1."""

    class Answer(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            schema = schemas[int(self.path.split("/")[-1]) - 1]
            self.reply({"schema": schema if isinstance(schema, str) else json.dumps(schema)})

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            self.reply({"id": 1})

        def reply(self, document: object) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

        def log_message(self, *_: object) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Answer) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield tarn.SchemaRegistry(f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()


def read(format: tarn.Format[Any], *payloads: bytes) -> tuple[list[Any], list[str]]:
    """The records as their `repr`, which tells their types too, and the reasons for the rejects."""
    job = tarn.Job("formats")
    records, rejects = job.source_with_rejects("in", format)
    records.map(lambda it: [repr(it)]).union(rejects.map(lambda it: it.reason)).sink("out")
    with contextlib.closing(TestRun(job, parallelism=1)) as run:
        for payload in payloads:
            run.send_message("in", payload)
        run.step_until("out", len(payloads))
        out = run.take("out")
    return [it[0] for it in out if isinstance(it, list)], [it for it in out if isinstance(it, str)]


def record(name: str, /, **fields: Any) -> dict[str, Any]:
    """A field is its type, or a pair of its type and its default."""
    described = [
        {"name": it, "type": kind[0], "default": kind[1]} if isinstance(kind, tuple) else {"name": it, "type": kind}
        for it, kind in fields.items()
    ]
    return {"type": "record", "name": name, "fields": described}


def logical(kind: str, name: str, **more: object) -> dict[str, Any]:
    return {"type": kind, "logicalType": name, **more}


def avro(id: int, schema: Any, value: object) -> bytes:
    datum = io.BytesIO()
    fastavro.schemaless_writer(datum, schema, value)
    return b"\0" + id.to_bytes(4) + datum.getvalue()


DECIMAL = logical("bytes", "decimal", precision=9, scale=2)
ID = "00000000-0000-0000-0000-000000000007"


@pytest.mark.parametrize(
    ("kind", "plain", "expected"),
    [
        (logical("long", "timestamp-millis"), 1500, datetime(1970, 1, 1, 0, 0, 1, 500000, UTC)),
        (logical("long", "timestamp-micros"), -1, datetime(1969, 12, 31, 23, 59, 59, 999999, UTC)),
        (logical("long", "local-timestamp-millis"), 1000, datetime(1970, 1, 1, 0, 0, 1)),
        (logical("long", "timestamp-nanos"), 7, 7),
        (logical("int", "date"), 31, date(1970, 2, 1)),
        (logical("int", "time-millis"), 61001, time(0, 1, 1, 1000)),
        (logical("long", "time-micros"), 5, time(0, 0, 0, 5)),
        (logical("string", "uuid"), ID, UUID(ID)),
        (DECIMAL, b"\xff", Decimal("-0.01")),
    ],
)
def test_avro_gives_the_jobs_logical_type_for_any_writer_and_for_a_default(
    kind: Any, plain: Any, expected: Any
) -> None:
    default = plain.decode("latin-1") if isinstance(plain, bytes) else plain
    own = record("A", it=({"type": "array", "items": [kind, "null"]}, [default]))
    writers = [record("A"), record("A", it={"type": "array", "items": kind["type"]}), own]
    messages = [
        avro(id, schema, {"it": [expected if schema is own else plain]}) for id, schema in enumerate(writers, 1)
    ]
    with registry(*writers) as schemas:
        assert read(tarn.Avro(schemas, json.dumps(own)), *messages) == ([repr({"it": [expected]})] * 3, [])


def test_avro_gives_times_and_decimals_in_the_jobs_unit() -> None:
    own = record("A", at=logical("long", "timestamp-micros"), fee=DECIMAL, raw="long")
    writer = record("A", at=logical("long", "timestamp-nanos"), fee=DECIMAL | {"scale": 3}, raw=logical("int", "date"))
    messages = [avro(1, writer, {"at": 1999, "fee": Decimal(fee), "raw": 3}) for fee in ("1.250", "1.251")]
    with registry(writer) as schemas:
        records, [reason] = read(tarn.Avro(schemas, json.dumps(own)), *messages)
    assert records == [repr({"at": datetime(1970, 1, 1, 0, 0, 0, 1, UTC), "fee": Decimal("1.25"), "raw": 3})]
    assert "scale 3" in reason


def test_avro_reads_a_writer_whose_schema_has_harmless_flaws() -> None:
    writer, own = record("db-1.Sale", größe="long", memo=("string", None)), record("db-1.Sale", größe="long")
    with registry(writer) as schemas:
        assert read(tarn.Avro(schemas, json.dumps(own)), b"\0\0\0\0\1\x32\x02x") == (["{'größe': 25}"], [])


class Charge(tarn.Record):
    cents: int


@dataclasses.dataclass
class Refund:
    cents: int


class Ledger(tarn.Record, rename={"last": "lastMove"}):
    last: Charge | Refund | None
    moves: tuple[Charge | Refund, ...]
    by_till: dict[str, Charge | Refund]
    rate: float | int
    note: str = ""


class Debit(tarn.Record, tag="bank.Charge"):
    cents: int


class Credit(tarn.Record, tag="Refund"):
    cents: int


class Movement(NamedTuple):
    cents: int


MOVES = [record("bank.Charge", cents="long"), record("bank.Refund", cents="long")]
NAMES = ["bank.Charge", "bank.Refund"]
LEDGER = record(
    "Ledger",
    lastMove=["null", *MOVES],
    moves={"type": "array", "items": NAMES},
    by_till={"type": "map", "values": NAMES},
    rate="int",
)
CHARGE, REFUND = ("bank.Charge", {"cents": 1}), ("bank.Refund", {"cents": 2})
LEDGERS = [
    avro(1, LEDGER, {"lastMove": REFUND, "moves": [CHARGE, REFUND], "by_till": {"a": REFUND}, "rate": 1}),
    avro(1, LEDGER, {"lastMove": None, "moves": [], "by_till": {}, "rate": 2}),
]


def test_a_record_in_an_avro_union_becomes_the_class_of_its_name() -> None:
    expected = [Ledger(Refund(2), (Charge(1), Refund(2)), {"a": Refund(2)}, 1), Ledger(None, (), {}, 2)]
    with registry(LEDGER) as schemas:
        assert read(tarn.Avro(schemas, json.dumps(LEDGER), Ledger), *LEDGERS) == (list(map(repr, expected)), [])


@pytest.mark.parametrize(
    ("hint", "expected"),
    [
        (Charge | Refund, [Charge(1), Refund(2)]),
        (Debit | Credit, [Debit(1), Credit(2)]),
        (Movement, [Movement(1), Movement(2)]),
        (Charge, [Charge(1)]),
        (dict[str, int], [{"cents": 1}, {"cents": 2}]),
        (Any, [{"cents": 1, "-type": "bank.Charge"}, {"cents": 2, "-type": "bank.Refund"}]),
    ],
)
def test_no_record_of_an_avro_union_is_taken_for_another(hint: Any, expected: list[Any]) -> None:
    with registry(MOVES) as schemas:
        records, reasons = read(
            tarn.Avro(schemas, json.dumps(MOVES), hint), avro(1, MOVES, CHARGE), avro(1, MOVES, REFUND)
        )
    assert records == list(map(repr, expected))
    assert all("a bank.Refund is no Charge" in it for it in reasons)


@pytest.mark.parametrize("hint", [dict[str, str], Charge | Refund | dict[str, str]])
def test_an_avro_map_may_have_the_key_that_names_a_branch(hint: Any) -> None:
    schema, entries = [*MOVES, {"type": "map", "values": "string"}], {"-type": "bank.Charge"}
    with registry(schema) as schemas:
        assert read(tarn.Avro(schemas, json.dumps(schema), hint), avro(1, schema, ("map", entries))) == (
            [repr(entries)],
            [],
        )


def test_an_avro_map_is_not_taken_for_the_record_that_it_names() -> None:
    schema = [*MOVES, {"type": "map", "values": ["string", "long"]}]
    message = avro(1, schema, ("map", {"-type": "bank.Charge", "cents": 1}))
    hint: Any = Charge | Refund
    with registry(schema) as schemas:
        records, [reason] = read(tarn.Avro(schemas, json.dumps(schema), hint), message)
    assert records == [] and "a record is no" in reason


@pytest.mark.parametrize("hint", [Ledger, Any])
def test_an_avro_sink_takes_back_the_branches_that_a_source_gave(hint: Any) -> None:
    own = LEDGER | {"fields": [*LEDGER["fields"], {"name": "note", "type": "string", "default": ""}]}
    with registry(LEDGER) as schemas:
        job = tarn.Job("copy")
        job.source("in", tarn.Avro(schemas, json.dumps(own), hint)).sink("out", tarn.Avro(schemas, json.dumps(own)))
        with contextlib.closing(TestRun(job, parallelism=1)) as run:
            run.send_message("in", LEDGERS[0])
            run.step_until("out", 1)
            assert [it.value for it in run.take_messages("out")] == [LEDGERS[0] + b"\0"]


def test_a_protobuf_source_takes_only_its_own_type() -> None:
    header = 'syntax = "proto3"; package google.protobuf;'
    several, one = f"{header} message Refund {{}} message StringValue {{}}", f"{header} message StringValue {{}}"
    body = StringValue(value="4000").SerializeToString()
    messages = [b"\0\0\0\0" + start + body for start in (b"\1\2\2", b"\1\0", b"\1", b"\2\0", b"\2")]
    with registry(several, one) as schemas:
        records, [other, unnamed] = read(tarn.Protobuf(StringValue, schemas), *messages)
        assert records == [repr(StringValue(value="4000"))] * 3
        assert "it is a google.protobuf.Refund" in other and "no message indexes" in unnamed
        assert read(tarn.Protobuf(StringValue, schemas, aliases=["google.protobuf.Refund"]), messages[1])[1] == []


def test_without_a_registry_a_protobuf_source_must_say_which_ids_are_its_own() -> None:
    one, two = (b"\0\0\0\0" + id + b"\0\x0a\x01a" for id in (b"\1", b"\2"))
    unclear: list[dict[str, Any]] = [{}, {"reject_ids": [2]}, {"ids": [1], "one_type": True}]
    for options in unclear:
        with pytest.raises(tarn.PlanError, match=r"Protobuf\(StringValue, one_type=True\)"):
            read(tarn.Protobuf(StringValue, **options), one)
    with pytest.raises(JobFailed, match=r"add 2 to the source's ids.*reject_ids=\[2\]"):
        read(tarn.Protobuf(StringValue, ids=[1]), one, two)
    record = repr(StringValue(value="a"))
    records, [reason] = read(tarn.Protobuf(StringValue, ids=[1], reject_ids=[2]), one, two)
    assert records == [record] and "rejects schema id 2" in reason
    assert read(tarn.Protobuf(StringValue, one_type=True), one, two) == ([record] * 2, [])


def test_without_a_registry_a_protobuf_source_goes_by_the_place_of_its_type() -> None:
    # `DescriptorProto` is the third type of its file, and has two within it.
    messages = [b"\0\0\0\0\1" + indexes + b"\x08\x05" for indexes in (b"\4\4\2", b"\4\4\0", b"\2\4", b"")]
    records, reasons = read(tarn.Protobuf(DescriptorProto.ReservedRange, ids=[1]), *messages)
    assert records == [repr(DescriptorProto.ReservedRange(start=5))]
    assert len(reasons) == 3 and all("give the source a schema registry" in it for it in reasons)


class Stamped(tarn.Record, tag=True, rename="camel"):
    made_at: datetime
    text: str
    next: "Stamped | None" = None


class Worded(tarn.Record, tag=True, rename="camel"):
    made_at: str


class Row(tarn.Record, array_like=True, tag=True):
    text: str
    at: datetime


class Noted(TypedDict):
    at: datetime
    anything: Any


END, LAST = "2024-03-31T23:59:59.9999999Z", datetime(2024, 3, 31, 23, 59, 59, 999999, UTC)


@pytest.mark.parametrize(
    ("hint", "document", "expected"),
    [
        (datetime, END, LAST),
        (datetime | None, "9999-12-31T23:59:59.999999999", datetime.max),
        (time, "23:59:59.9999995", time.max),
        (dict[datetime, tuple[str, datetime]], {END: [END, END]}, {LAST: (END, LAST)}),
        (Noted, {"at": END, "anything": [END, 0.12345678]}, {"at": LAST, "anything": [END, 0.12345678]}),
        (list[Row], [["Row", END, END]], [Row(END, LAST)]),
        (
            list[Stamped | Worded],
            [
                {"type": "Stamped", "madeAt": END, "text": END, "next": {"madeAt": END, "text": ""}},
                {"type": "Worded", "madeAt": END},
            ],
            [Stamped(LAST, END, Stamped(LAST, "")), Worded(END)],
        ),
    ],
)
def test_a_json_time_is_never_rounded_up_and_no_text_changes(hint: Any, document: Any, expected: Any) -> None:
    assert read(tarn.Json(hint), f" {json.dumps(document)}\r\n".encode()) == ([repr(expected)], [])


def test_bad_json_with_a_long_time_is_refused_as_any_other() -> None:
    for payload in [f'{{"at": "{END}",}}', f'["{END}"]', f'{{"at": "{END}"}}']:
        with pytest.raises(msgspec.DecodeError) as plain:
            msgspec.json.decode(payload, type=Noted)
        assert read(tarn.Json(Noted), payload.encode()) == ([], [f"{plain.typename}: {plain.value}"])


def test_a_byte_order_mark_is_skipped_before_json_and_kept_in_bytes() -> None:
    assert read(tarn.Json(Charge), b'\xef\xbb\xbf{"cents": 1}') == ([repr(Charge(1))], [])
    assert read(tarn.Raw(), b"\xef\xbb\xbf1") == ([repr(b"\xef\xbb\xbf1")], [])


def test_a_time_in_milliseconds_is_a_dead_letter_unless_times_are_made_up() -> None:
    for is_made_up, ahead_at_most, letters in [(False, None, 1), (False, timedelta.max, 0), (True, None, 0)]:
        job = tarn.Job("units", dead_letters="failed")
        if is_made_up:
            job.made_up_times()
        job.source("in", int, time=lambda it: it, ahead_at_most=ahead_at_most).sink("out")
        run = TestRun(job)
        run.send("in", int(run.now.timestamp() * 1000) - 1)
        assert [("milliseconds" in it["reason"]) for it in run.take("failed")] == [True] * letters


def test_a_time_that_is_an_old_date_in_seconds_is_a_dead_letter(tmp_path: Path) -> None:
    source = "job.source('in', int, time=lambda it: it).sink('out')"
    made = "job = tarn.Job('units', dead_letters='failed')"
    (tmp_path / "job.py").write_text(f"import tarn\n{made}\n{source}\njob.main()")
    with Launcher(tmp_path, "job.py") as job:
        job.await_protection()
        job.send("in", 1_500_000_123, 1_500_000_123_000_000)
        assert job.values("out", 1) == [1_500_000_123_000_000]
        assert "It seems to count seconds" in job.values("failed", 1)[0]["reason"]


def test_a_duration_cannot_be_text() -> None:
    with pytest.raises(TypeError, match="'5M' is no duration"):
        tarn.Job("lag").source("in", int, time=lambda it: it, lag="5M")  # type: ignore[call-overload]


@pytest.mark.parametrize("format", [tarn.Json(), tarn.Raw()])
@pytest.mark.parametrize("null", [None, tarn.NULL])
def test_a_job_can_make_a_tombstone_of_a_message_whose_value_is_null(format: tarn.Format[Any], null: Any) -> None:
    job = tarn.Job("delete")
    messages = job.source("in", tarn.WithMetadata(tarn.Json(), null=null))
    messages.map(lambda it: msgspec.structs.replace(it, value=None)).sink("out", tarn.WithMetadata(format))
    with contextlib.closing(TestRun(job)) as run:
        run.send_message("in", b"null", key="k")
        assert [it.value for it in run.take_messages("out")] == [None]
