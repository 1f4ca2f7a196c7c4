"""Times Nexmark in Tarn's SQL and in Flink's, in turn, and checks every answer against DuckDB. See README.md."""

import argparse
import contextlib
import itertools
import json
import os
import queue
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import events
from queries import QUERIES

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
FLINK = Path(os.environ.get("TARN_FLINK", Path(os.environ.get("TARN_SERVERS", ROOT / ".servers")) / "flink"))
PATIENCE_S = 300
FLINK_SETTINGS = [
    f"parallelism.default={events.PARTITIONS}",
    "pipeline.object-reuse=true",
    "execution.checkpointing.interval=30s",
    "execution.checkpointing.storage=filesystem",
    "restart-strategy.type=none",
    "state.backend.type=hashmap",
    "taskmanager.memory.managed.size=1g",
    "taskmanager.memory.network.min=256m",
    "taskmanager.memory.network.max=256m",
]
FLINK_SOURCE = """'scan.startup.mode' = 'earliest-offset', 'properties.max.poll.records' = '10000',
    'properties.max.partition.fetch.bytes' = '4194304', 'properties.receive.buffer.bytes' = '-1'"""
FLINK_SINK = """'sink.delivery-guarantee' = 'at-least-once', 'sink.partitioner' = 'fixed',
    'properties.batch.size' = '524288', 'properties.linger.ms' = '20'"""
TOPICS = itertools.count()


@dataclass
class Lane:
    """A broker, and the cores on which the engines take turns."""

    folder: Path
    broker: str
    port: int
    cores: str

    def new_topic(self) -> str:
        """Asking about it makes it."""
        name = f"out-{next(TOPICS)}"
        while f"with {events.PARTITIONS} partitions" not in self.kcat("-L", "-t", name):
            time.sleep(0.1)
        return name

    def kcat(self, *words: str) -> str:
        return subprocess.run(["kcat", "-b", self.broker, *words], capture_output=True, text=True).stdout

    def await_rows(self, topic: str, count: int, engine: subprocess.Popen[str]) -> None:
        ends, deadline = [f"-t{topic}:{it}:-1" for it in range(events.PARTITIONS)], time.monotonic() + PATIENCE_S
        while (written := sum(int(it.split()[-1]) for it in self.kcat("-Q", *ends).splitlines())) < count:
            if engine.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{written} of {count} rows have come: {(self.folder / 'log').read_text()[-3000:]}")
            time.sleep(0.05)

    @contextlib.contextmanager
    def running(self, *command: object) -> Iterator[subprocess.Popen[str]]:
        words, pipe = ["taskset", "-c", self.cores, *map(str, command)], subprocess.PIPE
        with (self.folder / "log").open("w") as log:
            process = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=log, text=True, cwd=self.folder)
        with process:
            try:
                yield process
            finally:
                process.kill()


def cpu_seconds(pid: int) -> float:
    """Of a process and all that it has started."""
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
    children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()
    return ticks / os.sysconf("SC_CLK_TCK") + sum(cpu_seconds(int(it)) for it in children)


def script(name: str, query: str, source: str, sink: str) -> str:
    """`source` and `sink` are the tables' options, and the first has `{}` for the topic."""
    watermark = "date_time TIMESTAMP(3), WATERMARK FOR date_time AS date_time - INTERVAL '4' SECOND"
    tables = [
        f"CREATE TABLE {it} ({own}, {watermark}) WITH ({source.format(it)});" for it, own in events.TABLES.items()
    ]
    return (
        f"{''.join(tables)} CREATE TABLE answers ({QUERIES[name].columns}) WITH ({sink}); INSERT INTO answers {query}"
    )


def run_tarn(lane: Lane, name: str, count: int, programs: Path) -> tuple[str, float, float]:
    """Gives the output's topic, the seconds of processor time, and those that have passed. Its start counts."""
    topic = lane.new_topic()
    (lane.folder / f"{topic}.sql").write_text(script(name, QUERIES[name].tarn, "stream = '{}'", f"stream = '{topic}'"))
    flags = [f"--kafka={lane.broker}", f"--http=127.0.0.1:{lane.port + 9}", f"--dir={topic}"]
    flags += [f"--workers={events.PARTITIONS}", f"--parallelism={events.PARTITIONS}"]
    started = time.monotonic()
    with lane.running(programs / "tarn", "run", *flags, f"{topic}.sql") as launcher:
        lane.await_rows(topic, count, launcher)
        return topic, cpu_seconds(launcher.pid), time.monotonic() - started


def run_flink(lane: Lane, name: str, count: int) -> tuple[str, float, float]:
    """The same, for a second run in one JVM. Its start and its planning do not count."""
    libraries = [*FLINK.glob("lib/*.jar"), *FLINK.glob("dist/pyflink/lib/flink-[cjt]*.jar")]
    opens = [f"--add-opens=java.base/java.{it}=ALL-UNNAMED" for it in ["lang", "util", "nio", "time"]]
    java = [
        "java",
        *opens,
        "-Xms8g",
        "-Xmx8g",
        "-XX:+UseParallelGC",
        "-XX:+UseTransparentHugePages",
        "-XX:-UsePerfData",
    ]
    java += [
        "-Dorg.apache.logging.log4j.level=OFF",
        f"-Djava.io.tmpdir={lane.folder}",
        "-cp",
        ":".join(map(str, libraries)),
    ]
    settings = [*FLINK_SETTINGS, f"execution.checkpointing.dir=file://{lane.folder}/checkpoints"]
    kafka = (
        f"'connector' = 'kafka', 'format' = 'json', 'properties.bootstrap.servers' = '{lane.broker}', 'topic' = '{{}}'"
    )
    with lane.running(*java, HERE / "FlinkSql.java", *settings) as jvm:

        def tell(line: object, reply: str) -> None:
            assert jvm.stdin and jvm.stdout
            print(line, file=jvm.stdin, flush=True)
            if f"{reply}\n" not in jvm.stdout:
                raise RuntimeError((lane.folder / "log").read_text()[:3000])

        for is_timed in [False, True]:
            topic, file, query = lane.new_topic(), lane.folder / "flink.sql", QUERIES[name].flink or QUERIES[name].tarn
            file.write_text(script(name, query, f"{kafka}, {FLINK_SOURCE}", f"{kafka.format(topic)}, {FLINK_SINK}"))
            tell(file, "running")
            cpu_before_s, started = cpu_seconds(jvm.pid), time.monotonic()
            lane.await_rows(topic, count if is_timed else count // 2, jvm)
            figures = topic, cpu_seconds(jvm.pid) - cpu_before_s, time.monotonic() - started
            tell("", "ended")
        return figures


def digest(database: duckdb.DuckDBPyConnection, name: str, rows: str) -> tuple[int, int]:
    """How many rows there are, and a hash of them that does not depend on their order."""
    columns = QUERIES[name].columns.replace("TIMESTAMP(3)", "TIMESTAMP")
    with database.cursor() as own:
        own.execute(f"CREATE TEMPORARY TABLE answers ({columns}); INSERT INTO answers {rows}")
        [(count, total)] = own.execute("SELECT count(*), sum(hash(answers)) FROM answers").fetchall()
    return count, total


def read_back(database: duckdb.DuckDBPyConnection, lane: Lane, name: str, topic: str) -> tuple[int, int]:
    command = [
        "kcat",
        "-qCe",
        "-b",
        lane.broker,
        "-t",
        topic,
        "-Xfetch.wait.max.ms=10",
        "-Xqueued.min.messages=10000000",
        "-Xqueued.max.messages.kbytes=1000000",
    ]
    files = [lane.folder / f"answers-{it}.json" for it in range(events.PARTITIONS)]
    with contextlib.ExitStack() as stack:
        for part, file in enumerate(files):
            stack.enter_context(subprocess.Popen([*command, f"-p{part}"], stdout=stack.enter_context(file.open("w"))))
    names = [it for it in QUERIES[name].columns.split() if it.islower()]
    return digest(
        database, name, f"FROM read_ndjson({list(map(str, files))}, columns = {dict.fromkeys(names, 'TEXT')})"
    )


@contextlib.contextmanager
def lane_of(folder: Path, number: int, cores: str) -> Iterator[Lane]:
    engine_cores, _, broker_cores = cores.partition("/")
    own, port, servers = folder / f"lane-{number}", 21000 + 10 * number, str(ROOT / "scripts/servers")
    settings = ["--set", "auto.create.topics.enable=true", "--set", f"num.partitions={events.PARTITIONS}"]
    start = [
        "taskset",
        "-c",
        broker_cores or engine_cores,
        servers,
        "start",
        "kafka",
        "--dir",
        str(own),
        "--port",
        str(port),
    ]
    try:
        broker = subprocess.check_output([*start, *settings], text=True).strip()
        events.send(folder, broker)
        yield Lane(own, broker, port, engine_cores)
    finally:
        subprocess.run([servers, "kill", "kafka", "--dir", str(own)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    parser.add_argument("--events", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.getrandbits(24))
    parser.add_argument(
        "--engines", nargs="+", default=["flink", str(ROOT / "target/release")], help="flink, or Tarn's programs"
    )
    parser.add_argument("--lanes", nargs="+", default=["0-3/4-7"], help="the engines' cores, and the broker's")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, duckdb.connect() as database, contextlib.ExitStack() as stack:
        events.generate(database, options.events, options.seed)
        events.write(database, Path(folder))
        expected = {it: digest(database, it, QUERIES[it].duckdb or QUERIES[it].tarn) for it in options.queries}
        # Checking one lane's answers must not take the cores of another's engine.
        lanes, spare = queue.Queue[Lane](), ",".join(it.rpartition("/")[2] for it in options.lanes)
        subprocess.run(["taskset", "-acp", spare, str(os.getpid())], check=True, stdout=subprocess.DEVNULL)
        pool = stack.enter_context(ThreadPoolExecutor(len(options.lanes)))
        for lane in pool.map(lambda it: stack.enter_context(lane_of(Path(folder), *it)), enumerate(options.lanes)):
            lanes.put(lane)

        def measure(name: str) -> bool:
            lane, (count, _), is_right = lanes.get(), expected[name], True
            for engine in options.engines * options.rounds:
                figures: dict[str, object] = {"query": name, "engine": engine, "seed": options.seed}
                try:
                    run = (
                        run_flink(lane, name, count)
                        if engine == "flink"
                        else run_tarn(lane, name, count, Path(engine).resolve())
                    )
                    figures |= {"per_core_second": round(options.events / run[1]), "seconds": round(run[2], 1)}
                    figures["is_right"] = read_back(database, lane, name, run[0]) == expected[name]
                except RuntimeError as error:
                    print(error, file=sys.stderr)
                    figures["is_right"] = False
                is_right &= bool(figures["is_right"])
                print(json.dumps(figures), flush=True)
            lanes.put(lane)
            return is_right

        sys.exit(not all(list(pool.map(measure, options.queries))))


if __name__ == "__main__":
    main()
