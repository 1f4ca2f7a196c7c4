"""A feature that an upgrade adds says that it is still filling, on real processes."""

import time
from pathlib import Path

import duckdb
import pytest
from known_issues import expect, known_issue, launch, script, settled, stop
from support import Launcher, wait_for

JOB = """
job = tarn.Job("cards", version={version})
payments = job.source("in", int).key_by(lambda _: "a")
payments.sink("seen")
def count(name, features, **choice):
    return payments.features(dict.fromkeys(features, tarn.Count()), over=["1d"], name=name, time=int, **choice)
"""
OLD = JOB.format(version=1) + 'count("card", ["old"]).map(lambda it: it.features).sink("out")'
NEW = (
    JOB.format(version=2)
    + """
count("card", ["old", "new"], {choice}).map(lambda it: it.features).sink("out")
shops = payments.key_by(lambda _: "b").features(dict(n=tarn.Count()), over=["1d"], name="shop", time=int, {choice})
shops.map(lambda it: it.features).sink("shops")
"""
)
HOUR_US = 3600 * 10**6


def upgrade(job: Launcher, code: str) -> None:
    folder = job.folder / f"next-{len(code)}"
    folder.mkdir()
    program = script(folder, code)
    job.tarn("upgrade", "--dir", str(job.folder / "tarn-data"), "--parallelism", "3", "--", "python", str(program))


def test_a_new_feature_and_a_new_stage_are_unknown_until_full_through_a_kill_and_a_savepoint(tmp_path: Path) -> None:
    now_us, chosen = int(time.time()) * 10**6, NEW.format(choice='while_filling="unknown"')
    with launch(tmp_path, OLD) as job:
        job.await_protection()
        job.send("in", now_us)
        job.values("out", 1)
        with pytest.raises(AssertionError, match='feature "new" is new or has a longer range'):
            upgrade(job, NEW.format(choice=""))
        upgrade(job, chosen)
        job.await_protection()
        job.kill(0)
        job.send("in", now_us + HOUR_US)
        assert job.values("out", 2)[1] == {"old_1d": 2, "new_1d": None}
        assert job.values("shops", 1) == [{"n_1d": None}]
        job.tarn("savepoint", str(tmp_path / "saved"))
        stop(job)
    with launch(tmp_path, chosen, "--from", "saved", "--yes", parallelism=2) as job:
        job.await_protection()
        job.send("in", now_us + 23 * HOUR_US, now_us + 49 * HOUR_US // 2)
        assert job.values("out", 4)[2:] == [{"old_1d": 3, "new_1d": None}, {"old_1d": 3, "new_1d": 3}]
        assert [it["n_1d"] for it in job.values("shops", 3)] == [None, None, 3]


def test_a_job_that_was_not_stopped_cannot_gain_a_feature(tmp_path: Path) -> None:
    with launch(tmp_path, OLD) as job:
        status = job.await_protection()
    pids = [it["pid"] for it in status["workers"]]
    wait_for(lambda: not any(Path(f"/proc/{it}/exe").exists() for it in pids))
    with launch(tmp_path, OLD.replace('["old"]', '["old", "new"], while_filling="unknown"')) as job:
        assert 'feature "new" is new, or has a longer range or lag' in settled(job)


@pytest.mark.parametrize("choice", ["", 'while_filling="unknown"'])
def test_a_feature_that_an_imported_history_lacks_is_unknown(tmp_path: Path, choice: str) -> None:
    now_us = int(time.time()) * 10**6
    with launch(tmp_path, OLD) as job:
        job.await_protection()
        job.send("in", now_us - HOUR_US)
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "saved"))
    duckdb.execute(f"COPY (FROM '{tmp_path}/saved/card/values/*.parquet') TO '{tmp_path}/edited.parquet'")
    (folder := tmp_path / "next").mkdir()
    flags = ["--from", str(tmp_path / "saved"), "--yes", "--import", f"card={tmp_path}/edited.parquet"]
    with launch(folder, OLD.replace('["old"]', f'["old", "new"], {choice}'), *flags) as job:
        job.await_protection()
        job.send("in", now_us, now_us + 47 * HOUR_US // 2)
        assert job.values("out", 2) == [{"old_1d": 2, "new_1d": None}, {"old_1d": 2, "new_1d": 2}]


@known_issue("an import while filling")
def test_a_stage_that_is_filling_has_its_values_once_its_history_is_imported(tmp_path: Path) -> None:
    now_us, both = int(time.time()) * 10**6, OLD.replace('["old"]', '["old", "new"], while_filling="unknown"')
    with launch(tmp_path, OLD) as job:
        job.await_protection()
        upgrade(job, both)
        job.send("in", now_us)
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "saved"))
    # There was no record before the upgrade, so these rows are all the history of both features.
    duckdb.execute(f"COPY (FROM '{tmp_path}/saved/card/values/*.parquet') TO '{tmp_path}/whole.parquet'")
    (folder := tmp_path / "next").mkdir()
    flags = ["--from", str(tmp_path / "saved"), "--yes", "--import", f"card={tmp_path}/whole.parquet"]
    with launch(folder, both, *flags) as job:
        job.await_protection()
        job.send("in", now_us)
        expect(job.values("out", 1)[0]["new_1d"], 2, symptom=None)
