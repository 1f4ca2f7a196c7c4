"""An import skips no input unasked, leaves nothing that an erasure misses, and blocks no way out."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from known_issues import expect, known_issue, launch, script, settled, stop
from support import PATIENCE_S, PROGRAMS, SERVERS, Launcher, server, wait_for

CODE = """
class Card(tarn.State):
    count: int = 0
def count(_: str, card: Card):
    card.count += 1
    return card.count
job = tarn.Job("cards", version=1)
cards = job.source("in", tarn.Text()).key_by(lambda it: it)
cards.process(count).sink("out")
cards.process(count, name="again").sink("other")
"""
# As in a deployment, its workers and coordinators have that setting.
ROLLED_OUT = """
import os
if "TARN_NAME" in os.environ:
    os.environ["TARN_ROLLOUT"] = "true"
"""


def pay(job: Launcher, *cards: str) -> list[int]:
    job.await_protection()
    count = len(job.tarn("tail", "out", "--no-follow").splitlines())
    job.send("in", *cards)
    return job.values("out", count + len(cards))[count:]


@pytest.fixture
def monday(tmp_path: Path) -> str:
    with launch(tmp_path, CODE, "--dir=first", "--checkpoints=store") as job:
        pay(job, "a", "d")
        job.tarn("savepoint", "--stop", str(tmp_path / "monday"))
    return "--from=monday"


@pytest.mark.parametrize("store", ["store", "another"])
def test_an_erasure_names_an_earlier_run_in_the_same_store(tmp_path: Path, monday: str, store: str) -> None:
    with launch(tmp_path, CODE, monday, f"--checkpoints={store}") as job:
        assert pay(job, "a") == [2]
        if store == "store":
            with pytest.raises(AssertionError, match="earlier-run"):
                job.tarn("erase", "--key=a", "--stages=count,again")
        job.tarn("erase", "--key=a", "--stages=count,again", *["--wiped=earlier-run"] * (store == "store"))


def test_an_erasure_removes_what_a_refused_import_or_a_killed_rescale_has_left(tmp_path: Path) -> None:
    with launch(tmp_path, CODE) as job:
        pay(job, "a")
        job.tarn("checkpoint")
        # Such an import's epoch follows its savepoint's, which may be far ahead.
        part = next(tmp_path.glob("tarn-data/checkpoints/*/*/parts/*"))
        left = part.with_name(re.sub(r"^\d+", "9999", part.name))
        chunk = part.parents[1] / "exchange/1_chunk#1"
        chunk.parent.mkdir(exist_ok=True)
        for file in left, chunk:
            file.write_text("a")
        job.tarn("erase", "--key=a", "--stages=count,again")
        assert not left.exists() and not chunk.exists() and pay(job, "a") == [1]


def test_latest_stays_where_it_was_when_a_failed_import_is_made_again(tmp_path: Path, monday: str) -> None:
    code = CODE.replace("version=1", "version=2") + 'job.migrate("count", since=2, convert=lambda it: {})'
    with launch(tmp_path, code.format("1 / 0"), monday, "--start-at=latest") as job:
        assert "division by zero" in settled(job)
        job.send("in", "a")
    with launch(tmp_path, code.format("it"), monday, "--start-at=latest") as job:
        job.await_protection()
        assert job.values("out", 1) == [2]


def test_each_share_may_have_all_of_a_savepoint_and_only_its_own_keys_of_a_file(tmp_path: Path, monday: str) -> None:
    with server("etcd", tmp_path / "etcd", 29810) as etcd, server("kafka", tmp_path / "kafka", 29820) as kafka:
        flags = [monday, "--import=count=own.parquet", "--import-shares=2", "--start-at=latest"]
        flags += [f"--etcd={etcd}", f"--kafka={kafka}", f"--checkpoints={tmp_path}/shared"]
        create_input(kafka)
        for share, key in enumerate("ad"):
            pd.DataFrame({"key": [key], "count": [7]}).to_parquet(tmp_path / "own.parquet")
            words = ["import-share", f"--share={share}", "--parallelism=2", f"--tarn-command={PROGRAMS}/tarn"]
            subprocess.run([sys.executable, script(tmp_path, CODE), *words, *flags], cwd=tmp_path, check=True)
        with launch(tmp_path, CODE, *flags, parallelism=2) as job:
            assert not settled(job)
            for key in "ad":
                assert '"count":7' in job.tarn("state", "count", key) and '"count":1' in job.tarn("state", "again", key)


def create_input(kafka: str) -> None:
    subprocess.run([SERVERS, "tool", "TopicCommand", "--bootstrap-server", kafka, "--create", "--topic=in"], check=True)


def produce(kafka: str, card: str) -> None:
    subprocess.run(["kcat", "-P", "-b", kafka, "-t", "in", "-p", "0"], input=card, text=True, check=True)


@pytest.mark.parametrize(
    ("began_as_shadow", "shadow", "port"),
    [
        (False, "trial", 29830),
        (True, "trial", 30830),
        pytest.param(True, "cards", 30840, marks=known_issue("fixes-1003")),
    ],
)
def test_a_job_must_catch_up_with_its_shadow_before_it_takes_that_state(
    tmp_path: Path, began_as_shadow: bool, shadow: str, port: int
) -> None:
    def save_at(count: int, name: str, *flags: str) -> None:
        with launch(tmp_path, CODE, *flags) as job:
            job.await_protection()
            wait_for(lambda: f'"count":{count}' in job.tarn("state", "count", "a"))
            job.tarn("savepoint", "--stop", str(tmp_path / name))

    with server("kafka", tmp_path / "kafka", port) as kafka:
        store = f"--kafka={kafka}"
        live = [store, *["--job-name=eu", "--stream=out=e", "--stream=other=f"] * began_as_shadow]
        create_input(kafka)
        produce(kafka, "a")
        if began_as_shadow:
            save_at(1, "sunday", store, "--dir=a")
        save_at(1, "monday", *live, *["--from=sunday"] * began_as_shadow)
        produce(kafka, "a")
        save_at(
            2, "trial", store, "--from=monday", f"--job-name={shadow}", "--dir=b", "--stream=out=c", "--stream=other=d"
        )
        with launch(tmp_path, CODE, *live, "--from=trial", "--yes") as job:
            refusal = settled(job)
            expect("MISSING" in refusal or refusal, True, symptom="")
        save_at(2, "tuesday", *live)
        save_at(2, "wednesday", *live, "--from=trial", "--yes")


def test_processes_that_keep_their_rollout_recover_a_record_from_before_it(tmp_path: Path) -> None:
    later = CODE.replace("version=1", "version=2")
    for code, folder in (CODE, "old"), (later, "new"):
        if folder == "new":
            shutil.copytree(tmp_path / "old", tmp_path / "new")
        with server("etcd", tmp_path / folder, 29840) as etcd, launch(tmp_path, code, f"--etcd={etcd}") as job:
            pay(job, "a")
            stop(job)
    with server("etcd", tmp_path / "old", 29840) as etcd:
        with launch(tmp_path, later, f"--etcd={etcd}") as job:
            consent = "--recover-record=" + settled(job).split("--recover-record ")[1][:16]
        with launch(tmp_path, ROLLED_OUT + later, f"--etcd={etcd}", consent) as job:
            assert pay(job, "a") == [3]


def test_a_migration_rounds_as_the_script_has_said(tmp_path: Path, monday: str) -> None:
    later = """
import decimal
decimal.getcontext().rounding = decimal.ROUND_HALF_UP
job.migrate("count", lambda _: Card(count=int(decimal.Decimal("12.5").to_integral_value())), since=2)
job.rewrite_state(since=2)
"""
    with launch(tmp_path, CODE.replace("version=1", "version=2") + later, monday) as job:
        assert pay(job, "a") == [14]


def test_a_savepoint_ends_if_the_job_fails_on_its_way_to_the_stop(tmp_path: Path) -> None:
    code = """
import asyncio, os
async def ask(_):
    open("asked", "w").close()
    while not os.path.exists("answer"):
        await asyncio.sleep(0.05)
job = tarn.Job("cards")
numbers = job.source("in", int).key_by(str)
numbers.lookup(ask, ask=lambda it: it, finish=lambda it, _: 1 / it, timeout=60).sink("out")
"""
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("in", 0)
        wait_for((tmp_path / "asked").exists)
        command = ["tarn", "savepoint", "--stop", str(tmp_path / "saved")]
        saving = subprocess.Popen(command, env=job.variables, stderr=subprocess.PIPE, text=True)
        try:
            wait_for(lambda: job.status().get("state") == "stopping")
            (tmp_path / "answer").touch()
            assert "division by zero" in saving.communicate(timeout=PATIENCE_S)[1]
        finally:
            saving.kill()


def test_a_yes_that_is_left_over_does_not_go_back_again_under_another_spelling(tmp_path: Path, monday: str) -> None:
    flags = "--dir=first", "--checkpoints=store", "--yes"
    with launch(tmp_path, CODE, monday, *flags) as job:
        assert pay(job, "a") == [2]
    with launch(tmp_path, CODE, "--from=./monday", *flags) as job:
        assert "may be left over" in settled(job)
    with launch(tmp_path, CODE, *flags) as job:
        assert pay(job, "a") == [3]
