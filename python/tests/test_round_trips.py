"""What goes in comes out unchanged or is refused, for values that seeded generators make."""

import enum
import io
import json
import math
from collections.abc import Callable
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from functools import partial
from random import Random
from typing import Any, cast
from uuid import UUID

import fastavro
import msgspec
import pytest
import tarn
import values
from google.protobuf.descriptor_pb2 import UninterpretedOption
from google.protobuf.struct_pb2 import Struct
from google.protobuf.type_pb2 import EnumValue, Field
from support import Start
from tarn.testing import JobFailed, TestRun

COUNT = 2000


def made(make: Callable[[Random], Any], count: int = COUNT) -> list[Any]:
    return [make(Random(seed)) for seed in range(count)]


VALUES = made(partial(values.nested, leaf=values.any_leaf, depth=3))
KEYS = made(partial(values.nested, leaf=values.likely_equal_leaf, depth=1))


class Kept(tarn.State):
    value: Any = None


def swap(value: Any, kept: Kept) -> str:
    before, kept.value = kept.value, value
    return repr(before)


def storing() -> tarn.Job:
    job = tarn.Job("storing")
    job.source("in", int).map(lambda index: VALUES[index]).key_by(lambda _: 0).process(swap).sink("out")
    return job


def test_any_value_comes_back_from_a_shuffle_and_from_state_as_it_was(tarn_run: Start) -> None:
    run = tarn_run(storing)
    run.send("in", *range(COUNT), 0)
    assert run.take("out")[1:] == list(map(repr, VALUES))


FIRSTS = tarn.MapState[Any, int]("firsts")


def first_in_state(index: int, kept: Kept, cx: tarn.Context) -> tuple[int, int]:
    assert cx.key == KEYS[index]
    kept.value = index if kept.value is None else kept.value
    return index, kept.value


def first_in_map(index: int, _: None) -> tuple[int, int]:
    return index, FIRSTS.setdefault(KEYS[index], index)


def keying() -> tarn.Job:
    job = tarn.Job("keying")
    indices = job.source("in", int)
    keyed = indices.key_by(lambda index: KEYS[index])
    keyed.process(first_in_state).sink("state")
    indices.key_by(lambda _: 0).process(first_in_map).sink("map")
    table = job.source("table", int).map(lambda index: (KEYS[index], index))
    keyed.join_table(table, lambda index, first: (index, first), name="join").sink("joined")
    keyed.process_with_broadcast(
        table.broadcast("all"), lambda index, _, firsts: (index, firsts.get(KEYS[index])), state=Kept, name="look"
    ).sink("broadcast")
    return job


def test_keys_meet_if_and_only_if_they_are_equal(tarn_run: Start) -> None:
    typed = [(values.types_in(key), key) for key in KEYS]
    firsts = [[index, typed.index(it)] for index, it in enumerate(typed)]
    assert sum(repr(KEYS[index]) != repr(KEYS[first]) for index, first in firsts) > COUNT / 10
    run = tarn_run(keying)
    run.send("table", *reversed(range(COUNT)))
    run.step()
    run.send("in", *range(COUNT))
    for stream in ("state", "map", "joined", "broadcast"):
        assert sorted(run.take(stream)) == firsts, stream
    run.restart_as(keying, parallelism=3)
    run.send("in", *range(COUNT))
    for stream in ("state", "map", "joined", "broadcast"):
        assert sorted(run.take(stream)) == firsts, stream


@pytest.mark.parametrize("keys", [(math.nan, -math.nan), (round(0.01, 1), round(-0.01, 1))])
def test_the_sign_of_a_zero_or_a_nan_makes_no_other_key(keys: tuple[float, float]) -> None:
    job = tarn.Job("floats")
    job.source("in", int).key_by(lambda index: keys[index]).process(swap).sink("out")
    run = TestRun(job)
    run.send("in", 0, 1)
    assert run.take("out") == ["None", "0"]


def passed(records: list[Any], format: tarn.Format[Any] | None) -> dict[int, bytes]:
    """By index, what a sink writes of the records that it does not refuse. Without a format, that is a table's."""
    job = tarn.Job("sinks", dead_letters="failed")
    stream = job.source("in", int).map(lambda index: records[index])
    stream.sink("out", format) if format else stream.sink_to_table("out")
    run, written = TestRun(job, parallelism=1, faults=False), dict[int, bytes]()
    for index in range(len(records)):
        run.send("in", index)
        messages = run.take_messages("out")
        assert len(messages) + len(run.take("failed")) == 1
        written.update((index, it.value or b"") for it in messages)
    return written


def is_same(one: Any, other: Any) -> bool:
    if isinstance(one, datetime) and isinstance(other, datetime) and one.tzinfo and other.tzinfo:
        return one.astimezone(UTC) == other.astimezone(UTC)
    return bool(one == other or (one != one and other != other)) and isinstance(one, bool) == isinstance(other, bool)


LEAVES = made(values.any_leaf, 600) + made(values.any_float, 100)


def has_zone_but_no_offset(value: object) -> bool:
    return isinstance(value, time) and value.tzinfo is not None and value.utcoffset() is None


def test_json_holds_a_value_as_it_is_or_refuses_it() -> None:
    written = passed([values.Parcel([it]) for it in LEAVES], tarn.Json())
    for index, value in enumerate(LEAVES):
        has_seconds = isinstance(value, datetime) and (value.utcoffset() or timedelta()).seconds % 60
        is_not_finite = isinstance(value, float) and not math.isfinite(value)
        assert (index not in written) == bool(has_seconds or is_not_finite or has_zone_but_no_offset(value))
        if index in written:
            [back] = msgspec.json.decode(written[index], type=dict[str, list[type(value)]])["inside"]  # type: ignore[misc]
            assert is_same(back, value)


@pytest.mark.parametrize(("format", "kind"), [(tarn.Raw(), bytes), (tarn.Text(), str)])
def test_bytes_and_text_are_written_as_they_are_and_nothing_else_is(format: tarn.Format[Any], kind: type) -> None:
    back = {index: format.decode(payload) for index, payload in passed(LEAVES, format).items()}
    assert back == {index: it for index, it in enumerate(LEAVES) if type(it) is kind}


def test_a_row_has_bytes_and_numbers_as_postgresql_reads_them() -> None:
    written = passed([values.Crate(it) for it in LEAVES], None)
    assert list(written) == [index for index, value in enumerate(LEAVES) if not has_zone_but_no_offset(value)]
    for index, row in written.items():
        value, column = LEAVES[index], json.loads(row)["inside"]
        if isinstance(value, bytes | bytearray):
            assert column == f"\\x{value.hex()}"
        elif isinstance(value, float | Decimal):
            assert is_same(type(value)(column), value)
        elif isinstance(value, datetime):
            assert is_same(datetime.fromisoformat(column), value)
        elif isinstance(value, int | str | None):
            assert is_same(column, value)


def test_a_protobuf_messages_row_has_its_zeros_and_its_bytes() -> None:
    messages = [EnumValue(name="a"), Field(kind=Field.TYPE_BOOL), UninterpretedOption(string_value=b"\x01F")]
    zero, field, option = map(json.loads, passed(messages, None).values())
    assert zero == {"name": "a", "number": 0, "options": []}
    assert (field["kind"], field["packed"], field["name"]) == ("TYPE_BOOL", False, "")
    assert option == {"name": [], "string_value": "\\x0146"}


def labels(seed: int) -> Struct:
    chance, message = Random(seed), Struct()
    message.update({f"{values.any_text(chance)}{it}": chance.random() for it in range(8)})
    return message


def labelling() -> tarn.Job:
    job = tarn.Job("labels")
    messages = job.source("in", int).map(labels).key_by(lambda _: 0)
    messages.sink("json")
    messages.sink_to_table("rows")
    return job


def test_protobuf_maps_are_written_whole_and_alike_in_every_process(tarn_run: Start) -> None:
    run = tarn_run(labelling)
    run.send("in", *range(50))
    expected = [sorted(labels(seed).items()) for seed in range(50)]
    assert [list(it.items()) for it in run.take("json")] == [list(it.items()) for it in run.take("rows")] == expected


def keeping_labels(collect: Callable[[Any], object]) -> tarn.Job:
    def keep(seed: int, kept: list[object]) -> list[int]:
        # Other values come first, since a replay must find its way past each kind.
        kept.append((None, True, -1, 2**70, 0.5, b"", UUID(int=seed), collect(labels(seed).fields)))
        return [seed]

    job = tarn.Job("labels")
    job.source("in", int).key_by(lambda _: 0).process(keep).sink("out")
    return job


def as_dictionary(fields: Any) -> dict[str, float]:
    return {name: field.number_value for name, field in fields.items()}


def as_salted_dictionary(fields: Any) -> dict[str, int]:
    return {name: hash(name) for name in sorted(fields)}


def as_salted_list(fields: Any) -> list[str]:
    return sorted(fields, key=hash)


@pytest.mark.parametrize("collect", [as_dictionary, as_salted_dictionary, as_salted_list])
def test_a_replay_is_held_to_all_of_a_state_but_the_order_of_its_dictionaries(collect: Callable[[Any], object]) -> None:
    run = TestRun(partial(keeping_labels, collect))
    run.send("in", *range(20))
    run.step()
    if collect is as_dictionary:
        run.replay_in_fresh_process()
    else:
        with pytest.raises(JobFailed, match="kept other state"):
            run.replay_in_fresh_process()


def test_a_dead_letter_has_its_records_numbers_as_they_were() -> None:
    numbers = [*made(values.any_int, 100), *filter(math.isfinite, made(values.any_float, 500))]
    job = tarn.Job("letters", dead_letters="failed")
    job.source("in", list).map(lambda it: [*it, math.inf]).map(lambda it: it[len(it)]).sink("out")
    run = TestRun(job)
    run.send("in", numbers)
    assert run.take("failed")[0]["record"] == [*numbers, "Infinity"]


def through_avro(kind: Any, value: object, name: str = "inside") -> Any:
    schema = {"type": "record", "name": "Parcel", "fields": [{"name": "inside", "type": kind}]}
    avro = tarn.Avro(tarn.SchemaRegistry("http://registry"), json.dumps(schema))
    datum = io.BytesIO(avro._encode_datum({name: value}))
    return cast(Any, fastavro.schemaless_reader(datum, schema, return_record_name=True))["inside"]


AVRO_KINDS: list[Any] = [
    *("null", "boolean", "int", "long", "double", "bytes", "string"),
    {"type": "fixed", "name": "Two", "size": 2},
    {"type": "enum", "name": "Suit", "symbols": ["h", "s"]},
    {"type": "long", "logicalType": "timestamp-micros"},
    {"type": "long", "logicalType": "local-timestamp-micros"},
    {"type": "long", "logicalType": "time-micros"},
    {"type": "int", "logicalType": "date"},
    {"type": "bytes", "logicalType": "decimal", "precision": 70, "scale": 30},
]


@pytest.mark.parametrize("kind", [*AVRO_KINDS, *(["null", it] for it in AVRO_KINDS[1:]), ["float", "double", "long"]])
def test_avro_holds_a_value_as_it_is_or_refuses_it(kind: Any) -> None:
    count = 0
    for value in LEAVES:
        # For a logical type, a number or bytes stand for themselves.
        if "logicalType" in str(kind) and isinstance(value, int | float | bytes | bytearray | str):
            continue
        try:
            back = through_avro(kind, value)
        except (ValueError, TypeError):
            continue
        count += value is not None or kind == "null"
        if isinstance(value, UUID | timedelta):
            back = msgspec.convert(back, type(value))
        elif isinstance(value, Decimal) and isinstance(back, float) and back != value:
            back = Decimal(repr(back))
        assert is_same(back, value.value if isinstance(value, enum.Enum) else value), value
    assert count


class Credit(tarn.Record):
    cents: int


class Debit(tarn.Record):
    cents: int


def test_avro_drops_no_field_and_guesses_no_branch() -> None:
    fields = [{"name": "cents", "type": "long"}]
    moves = [{"type": "record", "name": f"bank.{name}", "fields": fields} for name in ("Credit", "Debit")]
    assert (
        through_avro(moves, Debit(5))
        == through_avro(moves, ("bank.Debit", {"cents": 5}))
        == ("bank.Debit", {"cents": 5})
    )
    assert through_avro([*moves, {"type": "map", "values": "long"}], {"cents": 5, "fee": 1}) == {"cents": 5, "fee": 1}
    assert through_avro({"type": "array", "items": ["null", moves[0]]}, (None, Credit(1)))[1][1] == {"cents": 1}
    with pytest.raises(ValueError, match="could be bank.Credit or bank.Debit"):
        through_avro(moves, {"cents": 5})
    with pytest.raises(ValueError, match="has a field insied, which Parcel lacks"):
        through_avro(["null", "long"], 5, "insied")
    assert through_avro("float", 0.1) == pytest.approx(0.1)
    with pytest.raises(ValueError, match="is no Avro float"):
        through_avro("float", 1e300)
