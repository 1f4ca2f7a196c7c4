"""A key that is deleted from a compacted topic, whose tombstone Kafka drops before the job has read it."""

import contextlib
import json
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from known_issues import expect, known_issue, launch, script, settled, stop
from support import JOBS, PROGRAMS, SERVERS, Launcher, reserve_port, server, wait_for

JOB = JOBS / "limits_of_cards.py"
ADVICE = 'tarn.Job(..., version=1), job.discard("limits", since=1) and job.discard("limit", since=1)'
EAGER = ["cleanup.policy=compact", "segment.ms=100", "min.cleanable.dirty.ratio=0", "delete.retention.ms=100"]


class Topics:
    def __init__(self, broker: str) -> None:
        self.broker, self.flag = broker, f"--kafka={broker}"
        self.create("limits", *EAGER)
        self.create("payments")
        self.kcat("-PZK:", "limits", "stolen:5000\nsound:100\n")

    def tool(self, name: str, topic: str, *flags: str) -> None:
        subprocess.run([SERVERS, "tool", name, "--bootstrap-server", self.broker, "--topic", topic, *flags], check=True)

    def create(self, topic: str, *settings: str) -> None:
        self.tool("TopicCommand", topic, "--create", *(f"--config={it}" for it in settings))

    def compact(self, topic: str, line: str, until: Callable[[str], bool]) -> None:
        """Writes the line again and again, until the topic's text is as wanted."""

        def is_done() -> bool:
            self.kcat("-PK|", topic, line)
            return until("\n".join(self.kcat("-CeqK|", topic)))

        wait_for(is_done)

    def kcat(self, flags: str, topic: str, lines: str = "") -> list[str]:
        command = ["kcat", "-b", self.broker, flags, "-t", topic]
        return subprocess.run(command, input=lines, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()

    def delete_without_trace(self) -> None:
        def is_gone() -> bool:
            self.kcat("-PZK:", "limits", "sound:100\n")
            return not any(it.startswith("stolen") for it in self.kcat("-CeqK:", "limits"))

        self.kcat("-PZK:", "limits", "stolen:\n")
        wait_for(is_gone)

    def limit_of(self, card: str) -> Any:
        count = len(self.kcat("-Ceq", "out"))
        self.kcat("-P", "payments", json.dumps({"card": card}) + "\n")
        return json.loads(wait_for(lambda: self.kcat("-Ceq", "out")[count:])[0])[1]


@pytest.fixture
def topics(tmp_path: Path, worker_id: str) -> Iterator[Topics]:
    settings = ["--set", "log.cleaner.backoff.ms=100", "--set", "num.partitions=1"]
    port = 28400 + 10 * int(worker_id.removeprefix("gw").replace("master", "0"))
    with server("kafka", tmp_path, port, "--heap", "512m", *settings) as broker:
        yield Topics(broker)


def test_a_stopped_job_that_may_have_missed_a_deletion_loads_its_table_again(tmp_path: Path, topics: Topics) -> None:
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
    topics.delete_without_trace()
    for flags in (["--start-at=limits=earliest"], []):
        with Launcher(tmp_path, JOB, flags=[topics.flag, "--from=saved", "--yes", *flags]) as job:
            wait_for(job.process.poll)
            assert f"Nothing has been changed. To load the table again, say {ADVICE}" in job.log.read_text()
    topics.kcat("-P", "payments", '{"card": "stolen"}\n{"card": "sound"}\n')
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        wait_for(lambda: topics.kcat("-Ceq", "out")[2:])
        rows = topics.kcat("-Ceq", "out")
        assert sorted(map(json.loads, rows[1:])) == [["sound", 100], ["stolen", None]]


def test_a_table_that_was_edited_by_hand_is_loaded_again_only_if_the_code_says_so(
    tmp_path: Path, topics: Topics
) -> None:
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
        job.tarn("state", "set", "limit", '"special"', "7")
        job.tarn("stop")
    topics.delete_without_trace()
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        wait_for(job.process.poll)
        assert 'stage "limit" has had entries set or erased by hand' in job.log.read_text()
        assert ADVICE in job.log.read_text()
    (tmp_path / "reload").touch()
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert [topics.limit_of("stolen"), topics.limit_of("sound")] == [None, 100]


def test_broadcast_state_is_loaded_again_unless_its_source_feeds_more_and_other_state_stays(
    tmp_path: Path, topics: Topics
) -> None:
    code = """
job = tarn.Job("counts")
limits = job.source("limits", tarn.Changelog(tarn.Text(), int), name="limits")
def count(payment, seen, limits):
    seen.append(0)
    return [payment["card"], [len(seen), limits.get(payment["card"])]]
payments = job.source("payments", dict).key_by(lambda payment: payment["card"])
payments.process_with_broadcast(limits.broadcast("all"), count, state=list, name="count").sink("out")
"""
    with launch(tmp_path, code, topics.flag) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == [1, 5000]
        stop(job)
    topics.delete_without_trace()
    with launch(tmp_path, code + 'limits.map(str, name="show").sink("audit")', topics.flag) as job:
        assert 'output "audit" would get the same messages twice' in settled(job)
    timed = code.replace('name="limits"', 'name="limits", time=lambda _: 1_800_000_000_000_000')
    with launch(tmp_path, timed, topics.flag) as job:
        assert "no join waits for the load of a timed source" in settled(job)
    filtered = code.replace("limits.broadcast", 'limits.filter(lambda it: it[1] != 0, name="some").broadcast')
    with launch(tmp_path, filtered, topics.flag) as job:
        assert 'stage "some" may have dropped' in settled(job)
    with launch(tmp_path, code.replace('"counts"', '"counts", dead_letters="failed"'), topics.flag) as job:
        assert "may have become a dead letter" in settled(job)
    with launch(tmp_path, code, topics.flag, parallelism=2) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == [2, None]


def test_a_killed_job_that_may_have_missed_a_deletion_fails_until_that_is_waived(
    tmp_path: Path, topics: Topics
) -> None:
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
    topics.delete_without_trace()
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        assert 'missed deletions in input "limits"' in wait_for(lambda: job.status().get("error"))
        assert "stays in the job's state" in job.tarn("recover", "--yes")
        topics.kcat("-PZK:", "limits", "new:7\n")
        wait_for(lambda: topics.limit_of("new") == 7)


def test_a_compacted_topic_replaces_the_rows_of_a_backfill(tmp_path: Path, topics: Topics) -> None:
    (tmp_path / "limits.csv").write_text("key,value\nstolen,5000\nsound,100\n")
    backfill = ["backfill", "--input=limits=limits.csv", "--save=warm", "--", str(PROGRAMS / "python"), str(JOB)]
    subprocess.run([str(PROGRAMS / "tarn"), *backfill], cwd=tmp_path, check=True)
    topics.delete_without_trace()
    with Launcher(tmp_path, JOB, flags=[topics.flag, "--from=warm"]) as job:
        job.await_protection()
        assert [topics.limit_of("stolen"), topics.limit_of("sound")] == [None, 100]


def test_any_changelog_is_checked_unless_the_operator_vouches_for_it(tmp_path: Path, topics: Topics) -> None:
    code = 'job = tarn.Job("copy")\njob.source("limits", tarn.Changelog(tarn.Text(), int)).sink("out")'
    with launch(tmp_path, code, topics.flag) as job:
        job.await_protection()
        wait_for(lambda: topics.kcat("-Ceq", "out"))
        job.tarn("stop")
    topics.delete_without_trace()
    with launch(tmp_path, code, topics.flag) as job:
        assert 'missed deletions in input "limits"' in wait_for(lambda: job.status().get("error"))
    with launch(tmp_path, code, topics.flag, "--kafka-option=trust.tombstones=true"):
        wait_for(lambda: topics.kcat("-Ceq", "out")[2:])


def joining(format: str, more: str = "", table: str = "limits") -> str:
    return f"""
class Limit(tarn.Record):
    limit: int | str
job = tarn.Job("limits"{more})
table = job.source("{table}", {format}, name="table")
payments = job.source("payments", dict).key_by(lambda payment: payment["card"])
payments.join_table(table, lambda it, row: [it["card"], getattr(row, "limit", row)], name="join").sink("out")
"""


DEBEZIUM = 'tarn.Debezium(str, Limit, columns="")'


def change(card: str, limit: int | str, lsn: int) -> str:
    value = {"op": "u", "after": {"limit": limit}, "source": {"ts_ms": 1_700_000_000_000 + lsn, "lsn": lsn}}
    return f"{json.dumps({'card': card})}|{json.dumps(value)}\n"


@pytest.mark.parametrize(
    ("format", "writes", "obstacle"),
    [
        ("tuple[str, int | None]", ['ann|["stolen", 5000]'], "by the messages' keys"),
        ("tarn.Changelog(str, int)", ['"stolen"|1', ' "stolen"|5000'], "two spellings"),
        ("tarn.Changelog(str, int)", ['"stolen"|5000'], "has been given partitions"),
        (DEBEZIUM, [change("stolen", 1, 1), " " + change("stolen", 5000, 2)], "two spellings"),
        (DEBEZIUM, [change("stolen", 5000, 1)], ""),
    ],
    ids=["key-in-value", "spellings", "partitions", "debezium-spellings", "debezium"],
)
def test_a_table_is_loaded_again_only_if_kafka_compacts_it_by_its_own_keys(
    tmp_path: Path, topics: Topics, format: str, writes: list[str], obstacle: str
) -> None:
    topics.create("table", *EAGER, "min.compaction.lag.ms=3600000")
    topics.kcat("-PZK|", "table", "".join(it.rstrip() + "\n" for it in writes))
    with launch(tmp_path, code := joining(format, table="table"), topics.flag) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
        stop(job)
    topics.tool("ConfigCommand", "table", "--alter", "--add-config=min.compaction.lag.ms=0")
    card = "other" if obstacle else "stolen"
    topics.kcat("-PZK|", "table", change(card, 1, 3) + json.dumps({"card": card}) + "|\n")
    topics.compact("table", change("sound", 100, 4), lambda text: card not in text)
    if "partitions" in obstacle:
        topics.tool("TopicCommand", "table", "--alter", "--partitions=2")
    with launch(tmp_path, code, topics.flag) as job:
        why = settled(job)
        assert obstacle in why if obstacle else [topics.limit_of("stolen"), topics.limit_of("sound")] == [None, 100]


def test_a_stopped_job_waits_for_kafka_to_say_whether_it_has_missed_deletions(tmp_path: Path, topics: Topics) -> None:
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
        stop(job)
    topics.delete_without_trace()
    subprocess.run([SERVERS, "kill", "kafka", "--dir", tmp_path], check=True)
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        wait_for(lambda: "whether a table has missed deletions" in job.log.read_text())
        subprocess.run([SERVERS, "start", "kafka", "--dir", tmp_path], check=True)
        job.await_protection()
        assert topics.limit_of("stolen") is None


def test_an_upgrade_of_a_stopped_job_whose_processes_are_up_loads_its_table_again(
    tmp_path: Path, topics: Topics
) -> None:
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(server("etcd", tmp_path, int(topics.broker.split(":")[1]) + 5))
        address = f"127.0.0.1:{stack.enter_context(reserve_port()).getsockname()[1]}"

        def start(version: int, *more: str) -> None:
            (folder := tmp_path / str(version)).mkdir()
            path = script(folder, joining("tarn.Changelog(tarn.Text(), int)", f", version={version}"))
            flags = [
                topics.flag,
                f"--etcd={etcd}",
                f"--checkpoints={tmp_path / 'saved'}",
                "--workers=2",
                "--silence=1s",
            ]
            roles = {"leader": ["coordinator", f"--http={address}"], "one": ["worker"], "other": ["worker"]}
            for name, role in roles.items():
                own = [f"--name={name}", f"--host={name}", f"--dir={tmp_path / name}", "--disk-reserve=1MiB"]
                process = subprocess.Popen([sys.executable, str(path), *role, *flags, *own, *more])
                stack.callback(process.wait)
                stack.callback(process.kill)

        def tarn(*words: str) -> str:
            command = [str(PROGRAMS / "tarn"), *words, f"--url=http://{address}"]
            return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout

        start(0)
        wait_for(lambda: "running, protected" in tarn("status"))
        assert topics.limit_of("stolen") == 5000
        assert "stopped" in tarn("stop")
        topics.delete_without_trace()
        start(1, "--upgrade")
        wait_for(lambda: "running, protected" in tarn("status"))
        assert [topics.limit_of("stolen"), topics.limit_of("sound")] == [None, 100]


def test_a_large_column_is_not_filled_in_across_a_gap(tmp_path: Path, topics: Topics) -> None:
    topics.create("table", *EAGER[:-1])
    topics.kcat("-PK|", "table", change("ann", "trusted", 1))
    with launch(tmp_path, code := joining(DEBEZIUM, table="table"), topics.flag) as job:
        job.await_protection()
        assert topics.limit_of("ann") == "trusted"
        stop(job)
    topics.kcat("-PK|", "table", change("ann", "barred", 2) + change("ann", "__debezium_unavailable_value", 3))
    topics.compact("table", change("sound", 100, 4), lambda text: "barred" not in text)
    with launch(tmp_path, code, topics.flag) as job:
        assert "may have compacted away the change" in wait_for(lambda: job.status().get("error"))


def test_no_empty_table_is_filled_from_a_topic_that_has_lost_its_start_unless_the_code_names_that(
    tmp_path: Path, topics: Topics
) -> None:
    topics.create("table")
    topics.kcat("-PK|", "table", change("quiet", 1, 1) + change("busy", 2, 2))
    discarding = (
        joining(DEBEZIUM, ", version=1", "table") + 'job.discard("table", since=1); job.discard("join", since=1)'
    )
    with launch(tmp_path, code := joining(DEBEZIUM, table="table"), topics.flag) as job:
        job.await_protection()
        assert topics.limit_of("busy") == 2
        (cut := tmp_path / "cut.json").write_text('{"partitions": [{"topic": "table", "partition": 0, "offset": 1}]}')
        command = ["tool", "DeleteRecordsCommand", "--bootstrap-server", topics.broker, f"--offset-json-file={cut}"]
        subprocess.run([SERVERS, *command], check=True)
        (upgrade := tmp_path / "next").mkdir()
        with pytest.raises(AssertionError, match="has lost all before offset 1"):
            job.tarn("upgrade", f"--dir={tmp_path / 'tarn-data'}", "--", "python", str(script(upgrade, discarding)))
        assert topics.limit_of("quiet") == 1
        stop(job)
    for folder, refused in [(tmp_path, discarding), (upgrade, code.replace("limits", "new").replace("out", "other"))]:
        with launch(folder, refused, topics.flag) as job:
            assert "has lost all before offset 1" in settled(job)
    with launch(tmp_path, discarding.replace('name="table"', 'name="table", start="earliest"'), topics.flag) as job:
        job.await_protection()
        assert [topics.limit_of("quiet"), topics.limit_of("busy")] == [None, 2]


def test_a_compacted_topic_of_debeziums_replaces_the_rows_of_a_backfill(tmp_path: Path, topics: Topics) -> None:
    topics.create("table", *EAGER)
    topics.kcat("-PK|", "table", change("sound", 100, 1))
    (tmp_path / "table.csv").write_text("card,limit\nstolen,5000\nsound,100\n")
    code = joining(DEBEZIUM, table="table").replace("int | str", "int")
    flags = ["--input=table=table.csv", "--key=table=card", "--save=warm"]
    program = [PROGRAMS / "python", script(tmp_path, code)]
    subprocess.run([PROGRAMS / "tarn", "backfill", *flags, "--", *program], cwd=tmp_path, check=True)
    with launch(tmp_path, code, topics.flag, "--from=warm") as job:
        job.await_protection()
        assert [topics.limit_of("stolen"), topics.limit_of("sound")] == [None, 100]


@known_issue("only_updates")
def test_known_issues_a_killed_job_whose_table_has_missed_only_updates_goes_on(tmp_path: Path, topics: Topics) -> None:
    def is_compacted() -> bool:
        topics.kcat("-PZK:", "limits", "sound:100\n")
        return "sound:1" not in topics.kcat("-CeqK:", "limits")

    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:
        job.await_protection()
        assert topics.limit_of("stolen") == 5000
    topics.kcat("-PZK:", "limits", "sound:1\n")
    wait_for(is_compacted)
    topics.kcat("-PZK:", "limits", "new:7\n")
    with Launcher(tmp_path, JOB, flags=[topics.flag]) as job:

        def outcome() -> str | None:
            topics.kcat("-P", "payments", '{"card": "new"}\n')
            has_joined = ["new", 7] in map(json.loads, topics.kcat("-Ceq", "out"))
            return job.status().get("error") or ("joined" if has_joined else None)

        got = wait_for(outcome)
    expect("failed" if "missed deletions" in got else got, "joined", symptom="failed")
