"""What `tarn state` shows of a SQL job is in its author's terms, and a rule's output has its input's keys."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import Launcher, wait_for

RULES = """CREATE TABLE t (card TEXT, n INT, fee DECIMAL(12, 2), at TIMESTAMP, WATERMARK FOR at AS at);
CREATE TABLE copies (card TEXT); INSERT INTO copies SELECT card FROM t;
CREATE TABLE o (spent DECIMAL(12, 2), before INT); INSERT INTO o SELECT
    sum(fee) OVER (PARTITION BY card, n ORDER BY at ROWS 9 PRECEDING) AS spent,
    lag(n) OVER (PARTITION BY card, n ORDER BY at) AS before FROM t;
CREATE TABLE w (cards BIGINT); INSERT INTO w SELECT count(DISTINCT n) AS kinds
    FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(at), INTERVAL '1' DAY)) GROUP BY card, window_start;
CREATE TABLE x (n DOUBLE); INSERT INTO x SELECT
    avg(fee) OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1' DAY PRECEDING) AS mean FROM t;
INSERT INTO x SELECT max(fee) AS most
    FROM TABLE(HOP(TABLE t, DESCRIPTOR(at), INTERVAL '1' DAY, INTERVAL '2' DAY)) GROUP BY card, window_end;
CREATE TABLE y (n DOUBLE);
INSERT INTO y SELECT sum(fee) AS paid
    FROM TABLE(SESSION(TABLE t PARTITION BY card, DESCRIPTOR(at), INTERVAL '1' DAY)) GROUP BY card, window_end"""


@pytest.fixture(scope="module")
def rules(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Launcher]:
    folder = tmp_path_factory.mktemp("rules")
    (folder / "job.sql").write_text(RULES)
    with Launcher(folder, flags=["--parallelism=1", "--disk-reserve=1MiB", "--silence=1s"], program="job.sql") as job:
        job.await_protection()
        rows = [
            {"card": card, "n": -4321, "fee": 13.85, "at": f"2024-01-01 00:00:0{at}"} for at, card in enumerate("ab")
        ]
        job.tarn("send", "t", input="".join(json.dumps({"key": it["card"], "value": it}) + "\n" for it in rows))
        job.lines("o", 1)
        job.lines("x", 1)
        job.tarn("checkpoint")
        yield job


def state_in(job: Launcher, stage: str, key: str) -> str:
    done = subprocess.run(["tarn", "state", stage, key], env=job.variables, capture_output=True, text=True)
    return json.dumps(json.loads(done.stdout)["state"]) if done.returncode == 0 else done.stderr


def test_a_rule_passes_on_its_messages_keys(rules: Launcher) -> None:
    assert [json.loads(it).get("key") for it in rules.lines("copies", 2)] == ["a", "b"]
    assert json.loads(rules.lines("o", 1)[0])["key"] == ["a", -4321]


@pytest.mark.parametrize(
    ("stage", "key", "shown"),
    [
        ("o.spent", '["a",-4321]', '"value": {"spent": 13.85}'),
        ("o.spent", '["a", -4321]', '"value": {"spent": 13.85}'),
        ("o.before", '["a",-4321]', '"elements": [-4321]'),
        ("w.windows", "a", '"value": {"kinds": 1}'),
        ("x.mean", "a", '"aggregates": [{"mean": 13.85}]'),
        ("x.windows", "a", '"value": {"most": 13.85}'),
        ("y.windows", "a", '"value": {"paid": 13.85}'),
    ],
)
def test_a_stage_shows_its_columns_names_and_values(rules: Launcher, stage: str, key: str, shown: str) -> None:
    wait_for(lambda: shown in state_in(rules, stage, key))


def test_a_keys_rows_stay_in_one_partition_through_a_rescale(tmp_path: Path) -> None:
    tables = "CREATE TABLE t (card TEXT, n INT); CREATE TABLE o (card TEXT, n INT);"
    branches = " UNION ALL ".join(f"SELECT card, n + 1 FROM t WHERE n % 2 = {it}" for it in range(2))
    (tmp_path / "job.sql").write_text(f"{tables} INSERT INTO o {branches}")
    flags = ["--parallelism=3", "--partitions=6", "--disk-reserve=1MiB", "--silence=2s"]
    with Launcher(tmp_path, flags=flags, program="job.sql") as job:
        for n in range(2):
            job.await_protection()
            rows = [{"key": f"card {it}", "value": {"card": f"card {it}", "n": n}} for it in range(20)]
            job.tarn("send", "t", input="".join(json.dumps(it) + "\n" for it in rows))
            lines = [json.loads(it) for it in job.lines("o", 20 * (n + 1))]
            if not n:
                job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=2")
    assert len({(it["value"]["card"], it["partition"]) for it in lines}) == 20
