"""Real Debezium under Kafka Connect follows random changes to PostgreSQL, and jobs in three languages must agree."""

import contextlib
import json
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any
from uuid import UUID

import msgspec
import pytest
import tarn
from known_issues import launch, script
from support import JOBS, PROGRAMS, ROOT, SERVERS, Launcher, server, wait_for
from tarn.testing import JobFailed, TestRun

KEYS = range(12)
LARGE = ["notes", "tags", "counts", "extra", "photo"]
TABLE = f"""
CREATE TABLE customers (
    id bigint PRIMARY KEY, blocked boolean, tier smallint DEFAULT 3, credit numeric(24, 2), ratio numeric, score float4,
    born date, seen timestamp(3), joined timestamp, paid timestamptz, opens time, token uuid,
    notes text, tags text[], counts int[], extra jsonb, photo bytea, unread interval DEFAULT '1 month');
ALTER TABLE customers {", ".join(f"ALTER {it} SET STORAGE EXTERNAL" for it in LARGE)};
CREATE VIEW export AS SELECT id, blocked, tier, credit::text, ratio::text, score, born, seen, joined, paid, opens,
    token, notes, tags, counts, extra, translate(encode(photo, 'base64'), E'\\n', '') AS photo FROM customers;"""
ENCODED = """credit numeric(24, 2), ratio numeric, born date, seen timestamp(3), joined timestamp,
    opens time, extra jsonb, photo bytea"""
COLUMNS_IN_SQL = """blocked BOOLEAN, tier SMALLINT, credit DECIMAL(24, 2), ratio DECIMAL(30, 9), score DOUBLE, born DATE,
    seen TIMESTAMP, joined TIMESTAMP, paid TIMESTAMP, opens TEXT, token TEXT, notes TEXT"""
NAMES_IN_SQL = [it for it in COLUMNS_IN_SQL.split() if it.islower()]
# The last has three partitions, so it is only joined as it is now.
TIMED, UNTIMED = ["json", "avro"], ["json", "avro", "bare"]


class Customer(msgspec.Struct):
    blocked: bool | None
    tier: int | None
    credit: Decimal | None
    ratio: Decimal | None
    score: float | None
    born: date | None
    seen: datetime | None
    joined: datetime | None
    paid: datetime | None
    opens: time | None
    token: UUID | None
    notes: str | None
    tags: list[str | None] | None = None
    counts: list[int] | None = None
    extra: Any = None
    photo: bytes | None = None


class Row(Customer, kw_only=True):
    id: int


class Answer(msgspec.Struct):
    """To a probe, which asks for a key's row."""

    number: int
    row: Customer | None


def random_value(random: Random, column: str) -> str:
    """As PostgreSQL reads it."""
    if random.random() < 0.15:
        return "NULL"
    size = random.choice([0, 3, 2500])
    text = "".join(random.choices('abcø "\\', k=size))
    at = datetime(1970, 1, 1) + timedelta(microseconds=random.randrange(-(10**15), 4 * 10**15))
    values = {
        "blocked": random.random() < 0.5,
        "tier": random.randrange(5),
        "credit": Decimal(random.randrange(-(10 ** random.choice([1, 5, 23])), 10**4)).scaleb(-2),
        "ratio": Decimal(random.randrange(-999, 10**6)).scaleb(random.randint(-9, 3)),
        "score": random.randrange(-9999, 9999) / 100,
        "born": at.date(),
        "seen": at,
        "joined": at,
        "paid": f"{at}+05:30",
        "opens": at.time(),
        "token": UUID(int=random.getrandbits(128)),
        "notes": text,
        "tags": f"{{NULL, {json.dumps(text, ensure_ascii=False)}}}",
        "counts": f"{{{', '.join(str(random.randrange(999)) for _ in range(size // 4))}}}",
        "extra": json.dumps({"text": text}),
        "photo": f"\\x{random.randbytes(size).hex()}",
    }
    return f"'{values[column]}'"


def random_statement(random: Random) -> str:
    key, columns, roll = random.choice(KEYS), list(Customer.__struct_fields__), random.random()

    def settings(names: list[str]) -> str:
        return ", ".join(f"{it} = {random_value(random, it)}" for it in names)

    if roll < 0.35:
        values = ", ".join(random_value(random, it) for it in columns)
        return f"INSERT INTO customers (id, {', '.join(columns)}) VALUES ({key}, {values}) ON CONFLICT DO NOTHING;"
    if roll < 0.85:
        rows = random.choice([f"id = {key}", f"id % 3 = {key % 3}"])
        return f"UPDATE customers SET {settings(random.sample(columns, 2))} WHERE {rows};"
    if roll < 0.9:
        # Under a new key, nothing could tell what the large columns had been.
        new = random.choice(KEYS)
        is_free = f"NOT EXISTS (SELECT FROM customers WHERE id = {new})"
        return f"UPDATE customers SET id = {new}, {settings(LARGE)} WHERE id = {key} AND {is_free};"
    return f"DELETE FROM customers WHERE id = {key};" if roll < 0.98 else "TRUNCATE customers;"


@dataclass
class Servers:
    folder: Path
    postgres: str
    kafka: str
    registry: str
    connect: str
    random: Random = field(default_factory=lambda: Random(1))
    # The table after each commit, by the commit's time.
    history: dict[int, dict[int, Row]] = field(default_factory=dict)

    def query(self, sql: str) -> list[str]:
        command = ["psql", f"postgres://tarn:tarn-secret@{self.postgres}/tarn", "-XAtq", "-vON_ERROR_STOP=1"]
        return subprocess.check_output(command, input=sql, text=True).splitlines()

    def commit(self, *transactions: str) -> None:
        note = """SELECT jsonb_build_array((extract(epoch FROM timestamp) * 1000000)::bigint,
            (SELECT coalesce(jsonb_object_agg(id, export), '{}') FROM export)) FROM pg_last_committed_xact();"""
        lines = self.query("".join(f"BEGIN; {it} COMMIT; {note}" for it in transactions))
        self.history.update(msgspec.json.decode(it, type=tuple[int, dict[int, Row]]) for it in lines)

    def change(self, count: int) -> None:
        sizes = self.random.choices([1, 1, 4], k=count)
        self.commit(*("".join(random_statement(self.random) for _ in range(it)) for it in sizes))

    def ask_connect(self, method: str, path: str, body: object = None) -> Any:
        url, headers = f"http://{self.connect}/connectors/{path}", {"Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
        with urllib.request.urlopen(request) as answer:
            return json.loads(answer.read() or "null")

    def start_connectors(self) -> None:
        avro = {"url": f"http://{self.registry}/apis/registry/v2", "auto-register": "true", "as-confluent": "true"}
        avro |= {"headers.enabled": "false", "use-id": "contentId"}
        in_json = {"": "org.apache.kafka.connect.json.JsonConverter", ".replace.null.with.default": "false"}
        converters = {
            "json": in_json,
            "bare": in_json | {".schemas.enable": "false"},
            "avro": {"": "io.apicurio.registry.utils.converter.AvroConverter"}
            | {f".apicurio.registry.{name}": it for name, it in avro.items()},
        }
        host, port = self.postgres.split(":")
        for name, converter in converters.items():
            settings = {
                "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
                "database.hostname": host,
                "database.port": port,
                "database.user": "tarn",
                "database.password": "tarn-secret",
                "database.dbname": "tarn",
                "plugin.name": "pgoutput",
                "slot.name": name,
                "topic.prefix": name,
                "skipped.operations": "none",
                "poll.interval.ms": "20",
                "slot.retry.delay.ms": "200",
                "slot.max.retries": "100",
            }
            settings |= {f"{part}.converter{key}": it for part in ["key", "value"] for key, it in converter.items()}
            self.ask_connect("PUT", f"{name}/config", settings)

    def await_connectors(self) -> None:
        """Returns once each has written all commits so far. It adds one, to a key that no probe asks for."""
        mark = self.random.getrandbits(64)
        self.commit(
            f"INSERT INTO customers (id) VALUES (-1) ON CONFLICT DO NOTHING; UPDATE customers SET notes = '{mark}' WHERE id = -1;"
        )
        for name in UNTIMED:
            wait_for(lambda: str(mark).encode() in self.read(f"{name}.public.customers"))  # noqa: B023

    def read(self, topic: str) -> bytes:
        command = ["kcat", "-qCe", "-b", self.kafka, "-t", topic, "-Xfetch.wait.max.ms=10"]
        return subprocess.run(command, capture_output=True).stdout

    def send(self, topic: str, values: list[Any]) -> None:
        lines = "".join(f"{json.dumps(it)}\n" for it in values)
        subprocess.run(["kcat", "-P", "-b", self.kafka, "-t", topic], input=lines, text=True, check=True)

    def control_connect(self, verb: str) -> None:
        subprocess.run([SERVERS, verb, "debezium", "--dir", self.folder], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def servers() -> Iterator[Servers]:
    options = {
        "postgres": [
            f"--set={it}" for it in ["wal_level=logical", "track_commit_timestamp=on", "autovacuum=off", "fsync=off"]
        ],
        "kafka": ["--heap=256m", "--set=num.partitions=1", "--set=auto.create.topics.enable=true"],
        "registry": [],
        "debezium": ["--set=bootstrap.servers=127.0.0.1:26410", "--set=offset.flush.interval.ms=3600000"],
    }
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        (folder := Path(name)).chmod(0o755)

        def start(kind: str, port: int) -> str:
            return stack.enter_context(
                server(kind, folder, port, *(w for it in options[kind] for w in it.split("=", 1)))
            )

        with ThreadPoolExecutor() as pool:
            postgres, kafka, registry, connect = pool.map(start, options, range(26400, 26440, 10))
        create = ["--bootstrap-server", kafka, "--create", "--topic=bare.public.customers", "--partitions=3"]
        subprocess.run([SERVERS, "tool", "TopicCommand", *create], check=True)
        try:
            yield Servers(folder, postgres, kafka, registry, connect)
        finally:
            print((folder / "debezium-1/log").read_text()[-3000:])


def job_in_sql(kinds: list[str]) -> str:
    statements = [
        "CREATE TABLE probes (number INT, id BIGINT, at TIMESTAMP, WATERMARK FOR at AS at) WITH (timestamp_unit = 'us');"
    ]
    for kind in kinds:
        statements.append(f"""
            CREATE TABLE in_{kind} (id BIGINT PRIMARY KEY, {COLUMNS_IN_SQL},
                changed_at TIMESTAMP METADATA FROM 'source.timestamp' VIRTUAL, WATERMARK FOR changed_at AS changed_at)
            WITH (stream = '{kind}.public.customers', format = 'debezium-{kind}');
            CREATE TABLE then_{kind} (number INT, id BIGINT, {COLUMNS_IN_SQL}) WITH (stream = 'sql-then-{kind}');
            INSERT INTO then_{kind} SELECT number, c.id, {", ".join(NAMES_IN_SQL)}
            FROM probes p LEFT JOIN in_{kind} FOR SYSTEM_TIME AS OF p.at c ON p.id = c.id;""")
    return "".join(statements)


def answers_in(language: str, lines: bytes) -> list[tuple[int, Any]]:
    """Each probe's number and row, as `expected` gives it."""
    answers = []
    for line in lines.splitlines():
        if language != "sql":
            answer = msgspec.json.decode(line, type=Answer)
        elif (flat := json.loads(line))["id"] is None:
            answer = Answer(flat["number"], None)
        else:
            answer = Answer(flat["number"], msgspec.json.decode(line, type=Customer))
        answers.append((answer.number, expected(language, answer.row)))
    return sorted(answers, key=lambda it: it[0])


def expected(language: str, row: Customer | None, topic: str = "") -> Any:
    """The job in Rust leaves out the bytes. SQL has no lists either, and all its times are in UTC."""
    if row is None:
        return None
    names = {"sql": NAMES_IN_SQL, "rust": [*NAMES_IN_SQL, "tags", "counts", "extra"]}
    values = {it: getattr(row, it) for it in names.get(language, Customer.__struct_fields__)}
    # This converter writes a column's default in place of a null, and unlike that for JSON cannot be told not to.
    values |= {"tier": 3} if topic.endswith("avro") and row.tier is None else {}
    is_local = [name for name, it in values.items() if language == "sql" and isinstance(it, datetime) and not it.tzinfo]
    return values | {name: values[name].replace(tzinfo=UTC) for name in is_local}


def programs(folder: Path, kinds: list[str]) -> dict[str, list[str]]:
    (folder / "job.sql").write_text(job_in_sql(kinds))
    return {
        "python": ["python", str(JOBS / "customers.py")],
        "rust": [str(ROOT / "target/release/examples/customers")],
        "sql": [str(folder / "job.sql")],
    }


def test_tables_equal_the_databases_through_kills_and_in_a_backfill(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with servers() as it, contextlib.ExitStack() as stack:
        monkeypatch.setenv("SCHEMA_REGISTRY_URL", f"http://{it.registry}/apis/ccompat/v6")
        monkeypatch.setenv("ENCODED_COLUMNS", ENCODED)
        it.query(f"{TABLE} CREATE PUBLICATION dbz_publication FOR ALL TABLES;")
        it.change(20)
        it.start_connectors()
        it.await_connectors()
        # A snapshot's rows hold from its own time.
        it.history.clear()
        # A connector that is stopped saves its offsets. It will go back to those when it is killed.
        for name in UNTIMED:
            it.ask_connect("PUT", f"{name}/stop")
            wait_for(lambda: it.ask_connect("GET", f"{name}/offsets")["offsets"])  # noqa: B023
            it.ask_connect("PUT", f"{name}/resume")
        it.send("probes", [{"number": 0, "id": -2, "at": 1}])
        it.send("asks", [{"number": -1, "id": -2, "at": 1}])
        jobs = {}
        for language, (program, *words) in programs(tmp_path, TIMED).items():
            (tmp_path / language).mkdir()
            flags = [f"--kafka={it.kafka}", "--parallelism=2", f"--job-name={language}"]
            jobs[language] = stack.enter_context(
                Launcher(tmp_path / language, *words, flags=flags, program=program, workers=2)
            )

        it.change(60)
        it.commit("TRUNCATE customers; INSERT INTO customers (id, notes) VALUES (0, repeat('x', 3000));")
        it.change(30)
        it.await_connectors()
        it.control_connect("kill")
        it.change(30)
        it.control_connect("start")
        it.start_connectors()
        for job in jobs.values():
            it.change(10)
            job.kill(0)

        times = sorted(it.history)
        probes = [(at, key, it.history[since].get(key)) for since, until in zip(times, times[1:], strict=False)
                  for at in (since, until - 1) for key in it.random.sample(KEYS, 3)]  # fmt: skip
        it.await_connectors()
        it.send("probes", [{"number": number, "id": key, "at": at} for number, (at, key, _) in enumerate(probes, 1)])
        it.send("probes", [{"number": -1, "id": -2, "at": max(it.history)}])
        rows = [None, *(row for *_, row in probes)]
        assert sum(map(bool, rows)) > len(rows) / 3
        assert b"__debezium_unavailable_value" in (written := it.read("bare.public.customers"))
        truncations = [json.loads(it)["source"]["lsn"] for it in written.splitlines() if b'"op":"t"' in it]
        assert len(truncations) > len(set(truncations)), "no truncation has been repeated"
        for language in jobs:
            for topic in (f"{language}-then-{kind}" for kind in TIMED):
                wait_for(lambda: it.read(topic).count(b"\n") >= len(rows))  # noqa: B023
                assert answers_in(language, it.read(topic)) == [
                    (n, expected(language, row, topic)) for n, row in enumerate(rows)
                ], topic

        table = it.history[max(it.history)]
        for language in ["python", "rust"]:
            for kind in UNTIMED:
                # A table that is joined as it is now gives no sign that it has caught up, but for its answers.
                def is_equal(language: str = language, topic: str = f"{language}-now-{kind}") -> bool:
                    number = it.read("asks").count(b"\n")
                    it.send("asks", [{"number": number + key, "id": key, "at": 1} for key in KEYS])
                    wait_for(lambda: it.read(topic).count(b"\n") == number + len(KEYS))
                    answers = [row for _, row in answers_in(language, it.read(topic))[number:]]
                    return answers == [expected(language, table.get(key), topic) for key in KEYS]

                wait_for(is_equal)

        columns = "*, timestamptz '2020-01-01' AS changed_at"
        (tmp_path / "export.jsonl").write_text(
            "\n".join(it.query(f"SELECT to_jsonb(it) FROM (SELECT {columns} FROM export) it"))
        )
        it.query(f"\\copy (SELECT {columns} FROM customers) TO '{tmp_path}/export.csv' CSV HEADER")

    (tmp_path / "probes.csv").write_text("number,id,at\n" + "".join(f"{key},{key},{times[0]}\n" for key in KEYS))
    for language, command in programs(tmp_path, ["avro"]).items():
        outputs = [f"{language}-{when}-avro" for when in (["then"] if language == "sql" else ["then", "now"])]
        flags = ["--input=probes=probes.csv", *(f"--output={name}={name}" for name in outputs)]
        if language == "sql":
            flags += ["--input=avro.public.customers=export.csv", "--null="]
        else:
            flags += [
                "--input=asks=probes.csv",
                "--input=avro.public.customers=export.jsonl",
                "--key=avro.public.customers=id",
            ]
        command[0] = str(PROGRAMS / "python") if language == "python" else command[0]
        subprocess.run(
            [PROGRAMS / "tarn", "backfill", "--parallelism=2", "--format=jsonl", *flags, "--", *command],
            cwd=tmp_path,
            check=True,
        )
        for name in outputs:
            lines = b"".join(file.read_bytes() for file in (tmp_path / name).glob("*.jsonl"))
            assert answers_in(language, lines) == [(key, expected(language, table.get(key))) for key in KEYS], name


class Credit(tarn.Record):
    credit: str
    since: date | None = None


def credits(columns: str) -> TestRun:
    job = tarn.Job("credits", dead_letters="failed")
    job.source("in", tarn.Debezium(int, Credit, columns=columns)).sink("out")
    run = TestRun(job)
    run.send("in", b'{"op": "c", "after": {"credit": "AeJA"}, "source": {"ts_ms": 0}}', key='{"id": 7}')
    return run


def test_a_listed_column_may_be_in_any_case_or_yet_to_come_but_not_misspelt() -> None:
    with contextlib.closing(credits("CREDIT NUMERIC(12,2), since date")) as run:
        assert run.take("out") == [[7, {"credit": "1234.56", "since": None}]]
    with (
        contextlib.closing(credits("credt numeric(12, 2)")) as run,
        pytest.raises(JobFailed, match="listed column `credt`"),
    ):
        run.step()


def test_a_topic_that_is_read_again_fills_a_new_join(tmp_path: Path) -> None:
    code = """
job = tarn.Job("credits")
table = job.source("in", tarn.Debezium(int, dict, columns=""))
for name in {}:
    job.source(name, int).key_by(lambda it: it).join_table(table, lambda _, row: row, name=name).sink(name + "-out")
"""
    change = {"key": '{"id": 7}', "value": {"op": "c", "after": {"n": 1}, "source": {"ts_ms": 1, "lsn": 1}}}
    with launch(tmp_path, code.format(["first"]) + 'table.sink("seen")') as job:
        job.await_protection()
        job.tarn("send", "in", input=json.dumps(change))
        job.values("seen", 1)
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait()
    flags = ["--from=saved", "--yes", "--start-at=in=earliest"]
    with launch(tmp_path, code.format(["first", "second"]) + 'table.sink("seen")', *flags) as job:
        job.await_protection()
        job.send("second", 7)
        assert job.values("second-out", 1) == [{"n": 1}]


def test_a_tombstone_from_after_a_backfill_deletes_unless_its_deletion_has_been_counted(tmp_path: Path) -> None:
    code = """
class Row(tarn.Record):
    n: int
job = tarn.Job("rows")
job.source("in", tarn.Debezium(int, Row, columns=""), time="time_us").map(lambda it: [it.key, it.value]).sink("out")
"""

    sent_ms = int(datetime(2025, 1, 8, tzinfo=UTC).timestamp()) * 1000

    def change(op: str, id: int, day: int) -> str:
        source = {"ts_ms": int(datetime(2025, 1, day, tzinfo=UTC).timestamp()) * 1000, "lsn": day}
        value = {"op": op, "after": {"n": day}, "source": source} if op else None
        return json.dumps({"key": json.dumps({"id": id}), "value": value, "timestamp_ms": sent_ms}) + "\n"

    # Key 7 was deleted and inserted again before the export. Of key 8's later deletion, only the tombstone is left.
    changes = [("d", 7, 2), ("", 7, 2), ("c", 7, 3), ("", 8, 6), ("c", 9, 7)]
    (tmp_path / "in.csv").write_text("id,n,timestamp\n7,3,2025-01-04T00:00:00Z\n8,1,2025-01-04T00:00:00Z\n")
    flags = ["--input=in=in.csv", "--key=in=id", "--until=2025-01-05T00:00:00Z", "--save=warm"]
    program = [PROGRAMS / "python", script(tmp_path, code)]
    subprocess.run([PROGRAMS / "tarn", "backfill", *flags, "--", *program], cwd=tmp_path, check=True)
    with launch(tmp_path, code, "--from=warm") as job:
        job.await_protection()
        job.tarn("send", "in", input="".join(change(*it) for it in changes))
        assert job.values("out", 2) == [[8, None], [9, {"n": 7}]]


def test_an_export_outlasts_an_older_truncation_in_its_topic(tmp_path: Path) -> None:
    (tmp_path / "job.sql").write_text(
        """CREATE TABLE p (id INT, at TIMESTAMP, WATERMARK FOR at AS at); CREATE TABLE o (id INT, n INT);
        CREATE TABLE c (id INT PRIMARY KEY, n INT, at TIMESTAMP METADATA FROM 'source.timestamp', WATERMARK FOR at AS at)
        WITH (format = 'debezium-json', debezium_columns = '');
        INSERT INTO o SELECT p.id, n FROM p LEFT JOIN c FOR SYSTEM_TIME AS OF p.at ON p.id = c.id"""
    )
    (tmp_path / "c.csv").write_text("id,n,at\n" + "".join(f"{it},{it},2025-01-05T00:00:00Z\n" for it in [7, 8, 9]))
    backfill = ["backfill", "--parallelism=1", "--input=c=c.csv", "--save=warm", "--no-overlap=c", "job.sql"]
    subprocess.run([PROGRAMS / "tarn", *backfill], cwd=tmp_path, check=True)

    def change(op: str, id: int, day: int) -> str:
        source = {"ts_ms": int(datetime(2025, 1, day, tzinfo=UTC).timestamp()) * 1000, "lsn": day}
        key = {} if op == "t" else {"key": json.dumps({"id": id})}
        return json.dumps({**key, "value": {"op": op, "after": {"id": id, "n": id}, "source": source}})

    changes = [("c", 7, 1), ("t", 0, 2), ("c", 7, 3), ("c", 8, 3), ("c", 9, 3), ("d", 9, 6), ("c", 0, 9)]
    with Launcher(tmp_path, flags=["--from=warm", "--parallelism=1"], program="job.sql", workers=2) as job:
        job.await_protection()
        job.tarn("send", "c", input="\n".join(change(*it) for it in changes))
        job.send("p", *({"id": it, "at": "2025-01-07"} for it in [7, 8, 9]), {"id": 0, "at": "2025-01-08"})
        assert {it["id"]: it["n"] for it in job.values("o", 3)} == {7: 7, 8: 8, 9: None}
