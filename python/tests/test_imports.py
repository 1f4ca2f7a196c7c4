"""An import skips no input unasked, leaves nothing that an erasure misses, and blocks no way out."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from known_issues import launch, script, settled, stop
from support import PATIENCE_S, PROGRAMS, SERVERS, Launcher, server, wait_for
from test_backfills import backfill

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
# No stored count fits this hint, so the job fails to take on any.
BROKEN = CODE.replace("count: int", "count: str")
RENAMED = CODE.replace("Text()", "Text(), name='new'").replace("=1)", "=2)") + "job.discard('read-in', since=2)"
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


@pytest.mark.parametrize("has_grown", [False, True])
@pytest.mark.parametrize("count", [5, 6])
def test_latest_stays_only_for_the_same_rows(tmp_path: Path, monday: str, count: int, has_grown: bool) -> None:
    def start(count: int, place: str, code: str = CODE) -> Launcher:
        pd.DataFrame({"key": ["a"], "count": [count]}).to_parquet(tmp_path / "rows.parquet")
        return launch(tmp_path, code, monday, "--import=count=rows.parquet", f"--start-at={place}")

    with start(5, "latest", BROKEN) as job:
        assert "is now str" in settled(job)
        job.send("in", *["a"] * has_grown)
    if is_in_doubt := count != 5 and has_grown:
        with start(count, "latest") as job:
            assert "--start-at in=previous" in settled(job)
    with start(count, "previous" if is_in_doubt else "latest") as job:
        job.await_protection()
        job.send("in", "a")
        assert job.values("out", 1 + has_grown) == [count + 1, count + 2][: 1 + has_grown]


def test_previous_needs_an_import_that_has_failed(tmp_path: Path, monday: str) -> None:
    with launch(tmp_path, CODE, monday, "--start-at=previous") as job:
        assert 'stream "in" has had none' in settled(job)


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


def test_a_job_is_asked_about_a_gap_just_if_the_savepoint_is_ahead_and_wrote_other_outputs(tmp_path: Path) -> None:
    """The live job "eu" began as a shadow of "cards", and its own shadow is called "cards" too."""

    def save_at(count: int, name: str, *flags: str) -> None:
        with launch(tmp_path, CODE, store, *flags) as job:
            job.await_protection()
            wait_for(lambda: f'"count":{count}' in job.tarn("state", "count", "a"))
            job.tarn("savepoint", "--stop", str(tmp_path / name))

    def refusal(savepoint: str, *flags: str, code: str = CODE) -> str:
        with launch(tmp_path, code, store, *live, f"--from={savepoint}", *flags) as job:
            return settled(job)

    with server("kafka", tmp_path / "kafka", 29830) as kafka:
        store, original = f"--kafka={kafka}", "--dir=original"
        live = "--job-name=eu", "--stream=out=e", "--stream=other=f"
        trial = "--job-name=cards", "--dir=shadow", "--stream=out=c", "--stream=other=d"
        create_input(kafka)
        produce(kafka, "a")
        save_at(1, "original-1", original)
        save_at(1, "own-1", *live, "--from=original-1")
        produce(kafka, "a")
        save_at(2, "original-2", original)
        save_at(2, "shadow-2", *trial, "--from=own-1")
        for savepoint in "original-2", "shadow-2":
            assert "add --allow-gap" in refusal(savepoint, "--yes")
        save_at(2, "own-2", *live)

        # Going back fails, and leaves the job behind again. But its own later savepoint has written the output.
        assert "is now str" in refusal("own-1", "--yes", code=BROKEN)
        assert "MISSING" in refusal("shadow-2", "--yes")
        produce(kafka, "a")
        save_at(3, "caught-up", *live, "--from=own-2")
        save_at(3, "own-3", *live, "--from=shadow-2", "--yes")
        save_at(3, "refreshed", *trial, "--from=own-3", "--yes", "--allow-gap")


@pytest.mark.parametrize("code", [CODE, RENAMED], ids=["same source", "renamed source"])
def test_a_namesake_in_another_folder_has_written_other_streams_of_the_same_names(
    tmp_path: Path, monday: str, code: str
) -> None:
    live = "--dir=first", "--checkpoints=store"
    with launch(tmp_path, code, monday) as job:
        pay(job, "a", "d", "a")
        job.tarn("savepoint", "--stop", str(tmp_path / "trial"))
    # The live job's input gets that message too, while the job has failed and cannot read it.
    with launch(tmp_path, BROKEN, *live, monday, "--yes") as job:
        assert "is now str" in settled(job)
        job.send("in", "a")
    with launch(tmp_path, code, *live, "--from=trial", "--start-at=saved", "--yes") as job:
        assert "MISSING" in settled(job)


def test_a_job_must_have_read_what_a_backfill_may_have_counted(tmp_path: Path) -> None:
    code = """
class Sale(tarn.Record):
    id: int
    at_us: int
job = tarn.Job("sales")
job.source("in", Sale, time="at_us").map(lambda it: it.id).sink("out")
"""
    sales = [{"id": id, "at_us": 1_700_000_000_000_000 + id} for id in range(2)]
    (tmp_path / "sales").write_text("".join(json.dumps(it) + "\n" for it in sales))
    with launch(tmp_path, code, "--checkpoint-interval=1h") as job:
        job.await_protection()
        job.send("in", sales[0])
        job.lines("out", 1)
        job.tarn("checkpoint")
        # No checkpoint has this one.
        job.send("in", sales[1])
    assert backfill(f"--input=in={tmp_path}/sales --save={tmp_path}/warm --parallelism=1", tmp_path / "job.py") is None
    with launch(tmp_path, code, "--from=warm", "--yes") as job:
        assert "the backfill may have counted" in settled(job)
    with launch(tmp_path, code) as job:
        assert not settled(job) and job.values("out", 2) == [0, 1]
        stop(job)
    with launch(tmp_path, code, "--from=warm", "--yes") as job:
        assert not settled(job)


def test_an_import_ends_with_its_launcher(tmp_path: Path) -> None:
    # It stands for a `tarn` command that takes long, and notes the process that has started it.
    (slow := tmp_path / "slow").write_text("#!/bin/sh\necho $PPID $$ > pids\nexec /bin/cat > /dev/null\n")
    slow.chmod(0o700)
    with launch(tmp_path, CODE, "--from=monday", f"--tarn-command={slow}", "--yes"):
        pids = wait_for(lambda: (tmp_path / "pids").exists() and (tmp_path / "pids").read_text().split() or None)

    def is_alive(pid: str) -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
        return False

    wait_for(lambda: not any(map(is_alive, pids)))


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
