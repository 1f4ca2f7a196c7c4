"""Random schemas and values: Tarn reads what fastavro writes, and fastavro reads what Tarn writes."""

import dataclasses
import io
import json
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from random import Random
from typing import Any
from uuid import UUID

import fastavro
import pytest
import tarn
from known_issues import running
from support import wait_for
from test_exact_formats import entry, registry

SEEDS, VALUES = 60, 8
EPOCH = datetime(1970, 1, 1)


@dataclasses.dataclass
class Kind:
    schema: Any
    draw: Callable[[], tuple[Any, Any]]
    """Gives a value, and the JSON that it has as a default."""
    referring: Any = None
    """Its schema with only the names of the types that the registry has by themselves."""

    def __post_init__(self) -> None:
        self.referring = self.referring or self.schema


class Maker:
    def __init__(self, seed: int) -> None:
        self.chance, self.count = Random(seed), 0
        self.subjects: dict[str, Any] = {}
        # A default is of the first branch of each union.
        self.is_default = False

    def named(self, kind: str, **more: object) -> dict[str, Any]:
        self.count += 1
        return {"type": kind, "name": f"{self.chance.choice(['shop', 'bank.cards'])}.T{self.count}", **more}

    def registered(self, kind: Kind) -> Kind:
        if self.chance.random() < 0.5:
            self.subjects[kind.schema["name"]], kind.referring = kind.referring, kind.schema["name"]
        return kind

    def families(self, depth: int) -> list[list[Callable[[], Kind]]]:
        """A union has at most one type of each family, so a value shows which branch it is of."""
        chance = self.chance

        def scalar(schema: Any, draw: Callable[[], Any], mean: Callable[[Any], Any] = lambda it: it) -> Kind:
            def both() -> tuple[Any, Any]:
                plain = draw()
                return mean(plain), plain.decode("latin-1") if isinstance(plain, bytes) else plain

            return Kind(schema, both)

        def signed(bits: int) -> Callable[[], int]:
            return lambda: chance.randrange(-(1 << bits - 1), 1 << bits - 1) >> chance.choice([0, 0, bits - 8])

        def text() -> str:
            return chance.choice(["", "20240229", "2024-02-29", "12.50", "null", "größe \U0001f600"])

        def clock(kind: str, name: str, draw: Callable[[], int], mean: Callable[[datetime], Any]) -> Kind:
            unit = timedelta(milliseconds=1) if name.endswith("millis") else timedelta(microseconds=1)
            return scalar({"type": kind, "logicalType": name}, draw, lambda it: mean(EPOCH + it * unit))

        def decimal(is_fixed: bool) -> Kind:
            size, scale = chance.randint(3, 11), chance.randint(0, 4)
            schema = self.named("fixed", size=size) if is_fixed else {"type": "bytes"}
            return scalar(
                schema | {"logicalType": "decimal", "precision": 2 * size, "scale": scale},
                lambda: signed(6 * size)().to_bytes(size, signed=True),
                lambda it: Decimal(int.from_bytes(it, signed=True)).scaleb(-scale),
            )

        def in_utc(at: datetime) -> datetime:
            return at.replace(tzinfo=UTC)

        def day(days: int) -> date:
            return EPOCH.date() + timedelta(days)

        uuid, symbols = {"type": "string", "logicalType": "uuid"}, ["OPEN", "PAID", "VOID"]
        scalars: list[list[Callable[[], Kind]]] = [
            [lambda: scalar("null", lambda: None)],
            [lambda: scalar("boolean", lambda: chance.random() < 0.5)],
            [lambda: scalar({"type": "int", "logicalType": "date"}, signed(20), day)]
            + [lambda: clock("int", "time-millis", lambda: chance.randrange(86_400_000), datetime.time)]
            + [lambda: scalar("int", signed(32))],
            [
                lambda: scalar("long", signed(64)),
                lambda: clock("long", "time-micros", lambda: chance.randrange(86_400_000_000), datetime.time),
                lambda: clock("long", "timestamp-millis", signed(46), in_utc),
                lambda: clock("long", "timestamp-micros", signed(56), in_utc),
                lambda: clock("long", "local-timestamp-micros", signed(56), lambda it: it),
            ],
            [
                lambda: scalar("double", lambda: chance.uniform(-1e9, 1e9)),
                lambda: scalar("float", lambda: signed(20)() / 8),
            ],
            [
                lambda: scalar("string", text),
                lambda: scalar("string", text),
                lambda: scalar(uuid, lambda: str(UUID(int=chance.getrandbits(128))), UUID),
                lambda: self.registered(scalar(self.named("enum", symbols=symbols), lambda: chance.choice(symbols))),
            ],
            [
                lambda: scalar("bytes", lambda: chance.randbytes(chance.randrange(5))),
                lambda: self.registered(scalar(self.named("fixed", size=3), lambda: chance.randbytes(3))),
                lambda: decimal(False),
                lambda: self.registered(decimal(True)),
            ],
        ]
        if depth == 0:
            return scalars
        return [
            *scalars,
            [lambda: self.array(depth - 1)],
            [lambda: self.map(depth - 1), lambda: self.record(depth - 1)],
        ]

    def any(self, depth: int) -> Kind:
        families = self.families(depth)
        if self.chance.random() < 0.7:
            return self.chance.choice(self.chance.choice(families + families[7:]))()
        branches = [self.chance.choice(it)() for it in self.chance.sample(families, self.chance.randint(1, 4))]
        return Kind(
            [it.schema for it in branches],
            lambda: Branch.of(branches[0] if self.is_default else self.chance.choice(branches)),
            [it.referring for it in branches],
        )

    def array(self, depth: int) -> Kind:
        def draw() -> tuple[Any, Any]:
            items = [item.draw() for _ in range(self.chance.randrange(3))]
            return [it[0] for it in items], [it[1] for it in items]

        item = self.any(depth)
        return Kind({"type": "array", "items": item.schema}, draw, {"type": "array", "items": item.referring})

    def map(self, depth: int) -> Kind:
        item = self.any(depth)
        return Kind(
            {"type": "map", "values": item.schema},
            lambda: draw_fields(dict.fromkeys(["", "a", "é"][: self.chance.randrange(4)], item)),
            {"type": "map", "values": item.referring},
        )

    def record(self, depth: int, count: int = 0) -> Kind:
        head, fields = (
            self.named("record"),
            {f"f{it}": self.any(depth) for it in range(count or self.chance.randrange(4))},
        )
        whole = head | {"fields": [{"name": name, "type": it.schema} for name, it in fields.items()]}
        referring = head | {"fields": [{"name": name, "type": it.referring} for name, it in fields.items()]}
        return self.registered(Kind(whole, lambda: draw_fields(fields), referring))


@dataclasses.dataclass
class Branch:
    """fastavro would guess the branch of a union, so it is told. Tarn is not."""

    name: str
    value: Any

    @staticmethod
    def of(kind: Kind) -> tuple[Any, Any]:
        (value, default), schema = kind.draw(), kind.schema
        return Branch(schema if isinstance(schema, str) else schema.get("name", schema["type"]), value), default


def draw_fields(fields: dict[str, Kind]) -> tuple[Any, Any]:
    drawn = {name: it.draw() for name, it in fields.items()}
    return {name: it[0] for name, it in drawn.items()}, {name: it[1] for name, it in drawn.items()}


def plain(value: Any, names_branches: bool = False) -> Any:
    match value:
        case Branch(name, content):
            return (name, plain(content, True)) if names_branches else plain(content)
        case list():
            return [plain(it, names_branches) for it in value]
        case dict():
            return {name: plain(it, names_branches) for name, it in value.items()}
    return value


def framed(id: int, schema: Any, value: Any) -> bytes:
    datum = io.BytesIO()
    fastavro.schemaless_writer(datum, schema, plain(value, names_branches=True))
    return b"\0" + id.to_bytes(4) + datum.getvalue()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_tarn_and_fastavro_agree_both_ways(seed: int) -> None:
    maker = Maker(seed)
    root = maker.record(depth=3, count=8)
    values = [root.draw()[0] for _ in range(VALUES)]
    maker.is_default = True
    default, spelled = root.draw()
    own = root.schema | {"fields": [it | {"default": spelled[it["name"]]} for it in root.schema["fields"]]}
    # An earlier version had no fields, so its one message, and a sink's empty record, take every default.
    empty, expected = own | {"fields": []}, [repr(plain(it)) for it in (*values, default)]
    names = maker.chance.sample(list(maker.subjects), len(maker.subjects))
    pages = {name: entry(schema) for name, schema in maker.subjects.items()}
    pages |= {"1": entry(root.referring, **{it: it for it in names}), "2": entry(empty), "written-value": entry(own)}

    with registry(lambda path: pages[path.replace("/ids", "").split("/")[2]]) as url:
        job, avro = tarn.Job("random", dead_letters="failed"), tarn.Avro(tarn.SchemaRegistry(url), json.dumps(own))
        job.source("messages", avro).map(lambda it: repr(it), name="show").sink("read")
        job.source("places", int).map(lambda it: plain([*values, {}][it]), name="pick").sink("written", avro)
        with running(job) as run:
            for message in [*(framed(1, root.schema, it) for it in values), framed(2, empty, {})]:
                run.send_message("messages", message)
            run.send("places", *range(len(expected)))
            read: list[str] = []
            written: list[Any] = []

            def is_done() -> bool:
                assert run.take("failed") == []
                read.extend(run.take("read"))
                written.extend(it.value for it in run.take_messages("written"))
                return len(read) == len(written) == len(expected)

            wait_for(is_done)
    assert read == expected
    assert [repr(fastavro.schemaless_reader(io.BytesIO(it[5:]), root.schema)) for it in written] == expected
