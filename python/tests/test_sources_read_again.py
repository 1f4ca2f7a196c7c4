"""A source that reads its stream again begins where it first did and keeps its calls' keys, and a leftover `--from` resumes."""

import json
from pathlib import Path

import pytest
from known_issues import launch, settled, stop
from support import PATIENCE_S, Launcher, wait_for

RARELY = "--checkpoint-interval=1h"

COUNTS = """
class Total(tarn.State):
    count: int = 0

def count(_: str, total: Total) -> int:
    total.count += 1
    return total.count

job = tarn.Job("cards", version=0)
job.source("in", tarn.Text()).key_by(lambda it: it).process(count).sink("out")
"""

CHARGES = """
import json

async def bank(what: str, idempotency_key: str) -> str:
    with open("bank", "a") as file:
        print(json.dumps([what, idempotency_key]), file=file)
    return what

def note(what: str, all: list[str]) -> list[str]:
    all.append(what)
    return all

job = tarn.Job("billing")
orders = job.source("in", tarn.Text()).key_by(lambda it: it)
orders.lookup(bank, ask=lambda it: it, finish=lambda _, it: it).process(note).sink("out")
"""


def save_and_stop(job: Launcher, name: str) -> None:
    job.tarn("savepoint", "--stop", str(job.folder / name))
    job.process.wait(PATIENCE_S)


def most_keys_of_a_call(folder: Path) -> int:
    """How often a service that honours idempotency keys has acted on one request."""
    calls = {tuple(json.loads(line)) for line in (folder / "bank").read_text().splitlines()}
    return max(sum(what == other for other, _ in calls) for what, _ in calls)


def lose_part(folder: Path, task: int) -> None:
    for part in folder.glob(f"tarn-data/checkpoints/*/*/parts/*_{task}"):
        part.unlink()


FLAWED = COUNTS.replace("version=0", "version=1") + 'job.migrate("count", lambda old: old.cuont, since=1)'
REFUNDS = f"""{CHARGES}
refunds = job.source("refunds", tarn.Text(), start="latest").key_by(lambda _: 0)
refunds.lookup(bank, ask=lambda it: it, finish=lambda _, it: it, name="pay").process(note, name="refund").sink("refunded")"""


def test_after_a_failed_import_a_leftover_from_does_not_take_the_job_back(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        save_and_stop(job, "january")
    with launch(tmp_path, COUNTS, "--from=january", "--yes") as job:
        job.await_protection()
        job.send("in", "a", "a")
        job.values("out", 2)
        save_and_stop(job, "june")
    with launch(tmp_path, FLAWED, "--from=june", "--yes") as job:
        assert "cuont" in settled(job)
    with launch(tmp_path, COUNTS, "--from=january") as job:
        job.await_protection()
        job.send("in", "a")
        assert wait_for(lambda: it if 3 in (it := job.values("out", 3)) else None) == [1, 2, 3]


def list_after(job: Launcher, word: str) -> list[str]:
    """The source skips what is sent before it has begun."""
    job.send("refunds", word)
    lists = [json.loads(it)["value"] for it in job.tarn("tail", "refunded", "--no-follow").splitlines()]
    return next((it for it in lists if word in it), [])


def list_ending_with(job: Launcher, word: str) -> list[str]:
    job.send("refunds", word)
    found: list[str] = wait_for(lambda: it if (it := job.values("refunded", 1)[-1])[-1] == word else None)
    return found


def test_going_back_keeps_the_start_and_the_keys_of_a_source_that_the_savepoint_lacks(tmp_path: Path) -> None:
    with launch(tmp_path, CHARGES) as job:
        job.await_protection()
        job.tarn("savepoint", str(tmp_path / "sunday"))
        save_and_stop(job, "monday")
    with launch(tmp_path, REFUNDS) as job:
        job.await_protection()
        wait_for(lambda: list_after(job, "early"))
        job.send("refunds", "once")
        wait_for(lambda: "once" in job.tarn("tail", "refunded", "--no-follow"))
        stop(job)
    # The second time, the job's own checkpoint has its start from an import.
    for savepoint, words in ("monday", set()), ("sunday", {"monday"}):
        with launch(tmp_path, REFUNDS, f"--from={savepoint}", "--yes") as job:
            job.await_protection()
            assert set(list_ending_with(job, savepoint)) == {"early", "once", savepoint, *words}
            stop(job)
    calls = [json.loads(line) for line in (tmp_path / "bank").read_text().splitlines()]
    keys = [key for what, key in calls if what == "once"]
    assert len(keys) >= 3 and len(set(keys)) == 1


@pytest.mark.parametrize("flags", [[], ["--start-at=earliest"]])
def test_writes_keep_their_keys_in_an_import_without_a_savepoint(tmp_path: Path, flags: list[str]) -> None:
    with launch(tmp_path, CHARGES) as job:
        job.await_protection()
        job.send("in", "a")
        job.values("out", 1)
        save_and_stop(job, "monday")
    with launch(tmp_path, CHARGES, "--import=note=monday/note/values", "--yes", *flags) as job:
        job.await_protection()
        job.values("out", 2)
        assert most_keys_of_a_call(tmp_path) == 1


def test_a_source_task_that_has_lost_its_part_takes_its_keys_from_a_sibling(tmp_path: Path) -> None:
    with launch(tmp_path, CHARGES, RARELY, parallelism=2) as job:
        job.await_protection()
        # Their keys spread them over both tasks' partitions.
        job.tarn("send", "in", input="".join(json.dumps({"key": it, "value": it}) + "\n" for it in map(str, range(20))))
        job.values("out", 20)
        job.tarn("checkpoint")
    lose_part(tmp_path, 0)
    with launch(tmp_path, CHARGES, RARELY, parallelism=2) as job:
        assert "cannot restore the state of task 0" in settled(job)
        assert "TWICE" not in job.tarn("recover", "--yes")
        job.values("out", 21)
        assert most_keys_of_a_call(tmp_path) == 1
