"""Going back to an earlier version, or on from a recovery, loses no state unasked."""

import contextlib
import shutil
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import pytest
from known_issues import expect, known_issue, launch, script, settled, stop
from support import Launcher, server, wait_for


def ask(job: Launcher, record: object) -> Any:
    """The output for one more record."""
    count = len(job.tarn("tail", "out", "--no-follow").splitlines())
    job.send("in", record)
    return job.values("out", count + 1)[count]


def upgrade_and_revert(job: Launcher, code: str, meanwhile: Callable[[], object]) -> str:
    """Calls `meanwhile` under the new `code`, and then has dead letters take that back. Gives the command's error."""
    logic = job.status()["logic"]
    flags = ["--dir", str(job.folder / "tarn-data"), "--revert-if", "dead-letters > 0%"]
    with ThreadPoolExecutor() as threads:
        upgrade = threads.submit(job.tarn, "upgrade", *flags, "--", "python", str(script(job.folder, code)))
        wait_for(lambda: upgrade.done() or (it := job.status()).get("logic", logic) != logic and it["protected"])
        if not upgrade.done():
            meanwhile()
        while not wait([upgrade], timeout=0.1).done:
            job.send("in", "nonsense")
    return str(upgrade.exception())


LIMIT = """
class Card(tarn.State):
    limit: int = {default}
def judge(limit: int, card: Card):
    card.limit = limit or card.limit
    return card.limit
job = tarn.Job("cards", version={version}, dead_letters="failed")
job.source("in", int).key_by(lambda _: "a").process(judge).sink("out")
"""


def test_there_is_no_going_back_past_a_changed_default(tmp_path: Path) -> None:
    with launch(tmp_path, LIMIT.format(default=50, version=1)) as job:
        job.await_protection()
        ask(job, 100)
        code = LIMIT.format(default=100, version=2) + 'job.change_default("judge", since=2)'
        assert "changes a default" in upgrade_and_revert(job, code, lambda: ask(job, 0))
        assert ask(job, 0) == 100


def test_a_rescale_does_not_bring_back_the_code_that_a_trial_has_rejected(tmp_path: Path) -> None:
    code = LIMIT.format(default=50, version=1)
    with launch(tmp_path, code) as job:
        job.await_protection()
        upgrade_and_revert(job, code.replace("return card.limit", "return -1"), lambda: ask(job, 0))
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=2")
        job.send("in", 70)
        assert sorted(job.values("out", 2)) == [-1, 70]


def test_the_first_command_does_not_bring_back_code_that_a_mended_upgrade_has_replaced(tmp_path: Path) -> None:
    code, flags = LIMIT.format(default=0, version=1), ["--dir", str(tmp_path / "tarn-data"), "--", "python"]
    broken = code.replace('lambda _: "a"', "key").replace("class Card", "def key(it) -> int: return 7\nclass Card")
    with launch(tmp_path, code) as job:
        job.await_protection()
        ask(job, 100)
        with pytest.raises(AssertionError, match="keys are now of type int"):
            job.tarn("upgrade", *flags, str(script(tmp_path, broken)))
        job.tarn("upgrade", *flags, str(script(tmp_path, code.replace("return card.limit", "return -1"))))
    with launch(tmp_path, code) as job:
        assert "add --downgrade" in settled(job)


FEATURE = """
job = tarn.Job("cards", version={version}, dead_letters="failed")
keyed = job.source("in", int).key_by(lambda _: "a")
cards = keyed.features(dict({name}=tarn.Count()), over=["{range}"], name="card", while_filling="partial")
cards.map(lambda it: it.features["{name}_{range}"]).sink("out")
"""


def test_there_is_no_going_back_past_a_dropped_or_shortened_feature(tmp_path: Path) -> None:
    with launch(tmp_path, FEATURE.format(name="old", range="30d", version=1)) as job:
        job.await_protection()
        ask(job, 0)
        for name, length in ("new", "30d"), ("old", "1d"):
            code = FEATURE.format(name=name, range=length, version=2)
            assert "drops history of feature" in upgrade_and_revert(job, code, lambda: ask(job, 0))
        assert ask(job, 0) == 2


def test_nor_is_there_at_the_same_version(tmp_path: Path) -> None:
    with launch(tmp_path, FEATURE.format(name="new", range="30d", version=1)) as job:
        job.await_protection()
        stop(job)
    with launch(tmp_path, FEATURE.format(name="old", range="30d", version=1), "--downgrade") as job:
        assert "drops history of feature" in settled(job)


LEVEL = """
import enum
class Level(enum.Enum):
    LOW = 1
    {member} = {version} + 1
def judge(it: int, levels: {hint}):
    levels.append(Level.{member})
    return len(levels)
job = tarn.Job("cards", version={version}, dead_letters="failed")
job.source("in", int).key_by(lambda _: "a").process(judge).sink("out")
"""


@pytest.mark.parametrize(
    ("hint", "error", "count"), [("list[Level]", "Level.MEDIUM", 1), ("list", "the new version is running again", 2)]
)
def test_going_back_does_not_leave_the_job_failed(tmp_path: Path, hint: str, error: str, count: int) -> None:
    with launch(tmp_path, LEVEL.format(member="HIGH", hint=hint, version=1)) as job:
        job.await_protection()
        code = LEVEL.format(member="MEDIUM", hint=hint, version=2)
        assert error in upgrade_and_revert(job, code, lambda: ask(job, 0))
        assert ask(job, 0) == count


BLOCKED = """
def judge(_: int, __: None, blocked):
    return len(blocked)
job = tarn.Job("cards")
blocked = job.source("blocked", tuple[int, int]).broadcast("list")
job.source("in", int).key_by(lambda it: it).process_with_broadcast(blocked, judge).sink("out")
"""


@contextlib.contextmanager
def recovered(folder: Path, code: str) -> Iterator[Launcher]:
    """The job, once it has given up its last task."""
    parts = list(folder.glob("tarn-data/checkpoints/*/*/parts/*"))
    last_task = max(int(it.name.rsplit("_", 1)[1]) for it in parts)
    for part in parts:
        if part.name.endswith(f"_{last_task}"):
            part.unlink()
    for disk in folder.glob("tarn-data/worker-*/"):
        shutil.rmtree(disk)
    with launch(folder, code, parallelism=2) as job:
        assert "cannot restore" in settled(job)
        job.tarn("recover", "--yes")
        job.await_protection()
        yield job


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_task_that_is_given_up_gets_the_broadcast_state_of_the_others(tmp_path: Path, is_stopped: bool) -> None:
    def lengths(job: Launcher) -> set[int]:
        count = len(job.tarn("tail", "out", "--no-follow").splitlines())
        job.send("in", *range(100))
        return set(job.values("out", count + 100)[count:])

    with launch(tmp_path, BLOCKED, parallelism=2) as job:
        job.await_protection()
        job.send("blocked", [7, 1])
        wait_for(lambda: lengths(job) == {1})
        job.tarn("checkpoint")
        if is_stopped:
            stop(job)
    with recovered(tmp_path, BLOCKED) as job:
        assert lengths(job) == {1}


BEHIND = """
import os, time
def judge(card: str, _: None, blocked):
    if card == "a":
        return time.sleep(0.01 * os.path.exists("slow"))
    return len(blocked)
job = tarn.Job("cards")
blocked = job.source("blocked", tuple[int, int]).broadcast("list")
job.source("in", tarn.Text()).key_by(lambda it: it).process_with_broadcast(blocked, judge).sink("out")
"""


def test_a_task_that_is_given_up_keeps_a_change_that_the_others_had_yet_to_read(tmp_path: Path) -> None:
    (tmp_path / "slow").touch()
    with launch(tmp_path, BEHIND, parallelism=2) as job:
        job.await_protection()
        # The first task has the card "a", and the second "d".
        job.send("in", *["a"] * 10_000)
        assert ask(job, "d") == 0
        job.send("blocked", [7, 1])
        wait_for(lambda: ask(job, "d") == 1)
        job.tarn("checkpoint")
        job.tarn("checkpoint")
    (tmp_path / "slow").unlink()
    with recovered(tmp_path, BEHIND) as job:
        assert ask(job, "d") == 1


COUNT = """
def count(_: int, seen: list[int]):
    seen.append(0)
    return len(seen)
job = tarn.Job("cards")
job.source("in", int).key_by(lambda _: "a").process(count).sink("{out}")
"""


def test_a_job_moves_to_another_etcd_and_keeps_its_log(tmp_path: Path) -> None:
    code = COUNT.format(out="out")
    with server("etcd", tmp_path / "old", 29700) as etcd, launch(tmp_path, code, "--etcd", etcd) as job:
        job.await_protection()
        assert ask(job, 0) == 1
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait()
    flags = "--from", "saved", "--yes"
    with server("etcd", tmp_path / "new", 29710) as etcd, launch(tmp_path, code, "--etcd", etcd, *flags) as job:
        job.await_protection()
        ask(job, 0)
        job.tarn("checkpoint")
        assert job.values("out", 2) == [1, 2]


def test_the_record_that_is_recovered_is_that_of_the_run_which_has_the_outputs(tmp_path: Path) -> None:
    # Whichever run's id sorts first, one of the two recoveries must pass over it.
    for number, out in enumerate(["one", "two", "one", "two"]):
        with server("etcd", tmp_path / f"etcd-{number}", 29720 + 10 * number) as etcd:
            code, flags, count = COUNT.format(out=out), ["--etcd", etcd], number // 2 + 1
            if count > 1:
                with launch(tmp_path, code, *flags) as job:
                    flags += ["--recover-record", settled(job).split("--recover-record ")[1][:16]]
            with launch(tmp_path, code.replace('"in"', f'"in-{out}"'), *flags) as job:
                job.await_protection()
                job.send(f"in-{out}", 0)
                assert job.values(out, count) == [1, 2][:count]
                stop(job)


def test_a_job_that_was_not_stopped_refuses_another_type_of_state(tmp_path: Path) -> None:
    with launch(tmp_path, COUNT.format(out="out")) as job:
        job.await_protection()
        ask(job, 0)
    for hint in "list[str]", "list[list[int]]":
        with launch(tmp_path, COUNT.format(out="out").replace("list[int]", hint)) as job:
            assert f"was list[int], and is {hint}" in settled(job)


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_start_refuses_another_type_of_key_and_takes_the_mended_code(tmp_path: Path, is_stopped: bool) -> None:
    code = COUNT.format(out="out")
    with launch(tmp_path, code) as job:
        job.await_protection()
        ask(job, 0)
        job.tarn("checkpoint")
        if is_stopped:
            stop(job)
    with launch(tmp_path, code.replace('"a"', "7")) as job:
        job.await_protection()
        job.send("in", 0)
        assert "first key is of type int" in wait_for(lambda: job.status().get("error"))
    with launch(tmp_path, code) as job:
        job.await_protection()
        assert job.values("out", 2) == [1, 2]


@pytest.mark.parametrize("flags", [[], ["--from=saved", "--yes"]])
def test_a_job_that_was_not_stopped_refuses_another_type_of_broadcast_key(tmp_path: Path, flags: list[str]) -> None:
    code = BLOCKED.replace("len(blocked)", "7 in blocked").replace(".broadcast(", ".map(lambda it: it).broadcast(")
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("blocked", [7, 1])
        wait_for(lambda: ask(job, 0))
        count = len(job.lines("out", 1))
        job.tarn("savepoint", str(tmp_path / "saved"))
    with launch(tmp_path, code.replace("7 in", '"7" in'), *flags) as job:
        job.await_protection()
        job.send("in", 0)
        wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > count)
        assert job.values("out", 1)[count:] == []
        assert "first key is of type str" in job.status()["error"]


def test_a_job_that_was_not_stopped_refuses_a_new_hint_that_its_keys_do_not_fit(tmp_path: Path) -> None:
    code = COUNT.format(out="out").replace('lambda _: "a"', "card")
    with launch(tmp_path, f"def card(it): return it{code}") as job:
        job.await_protection()
        ask(job, 7)
        job.tarn("checkpoint")
    with launch(tmp_path, f"def card(it) -> str: return str(it){code}") as job:
        assert "its keys are now of type str" in settled(job)
    with launch(tmp_path, f"def card(it) -> int: return it{code}") as job:
        job.await_protection()
        assert ask(job, 7) == 2


RARE = """
seen = tarn.MapState("seen")
def count(_: int, all: list[int]):
    all.append(0)
    seen[{map_key}] = 1
    return len(all)
job = tarn.Job("cards")
numbers = job.source("in", int).key_by(lambda it: it)
def note(it: int, all: list[int]):
    all.append(it)
    return it if it < 0 else None
numbers.process(note).filter(lambda it: it < 0).process(count).sink("out")
"""


def test_a_job_that_was_not_stopped_checks_a_map_that_has_few_of_its_rows(tmp_path: Path) -> None:
    with launch(tmp_path, RARE.format(map_key=7)) as job:
        job.await_protection()
        job.send("in", *range(50_000))
        ask(job, -1)
        job.tarn("checkpoint")
    with launch(tmp_path, RARE.format(map_key='"7"')) as job:
        job.await_protection()
        job.send("in", -1)
        wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > 1)
        assert "first key is of type str" in str(job.status().get("error"))


MIXED = COUNT.format(out="out").replace('lambda _: "a"', 'lambda it: it or "guest"')


@pytest.mark.parametrize("way", ["stop", "crash", "savepoint", "backfill"])
def test_unchanged_code_may_make_a_key_of_a_type_that_it_has_yet_to_store(tmp_path: Path, way: str) -> None:
    with launch(tmp_path, MIXED) as job:
        job.await_protection()
        ask(job, 7)
        job.tarn("savepoint", str(tmp_path / "savepoint"))
        if way == "backfill":
            (tmp_path / "in.jsonl").write_text("7\n")
            flags = [f"--input=in={tmp_path}/in.jsonl", f"--save={tmp_path}/backfill", "--parallelism=1"]
            job.tarn("backfill", *flags, "--", sys.executable, str(tmp_path / "job.py"))
        if way != "crash":
            stop(job)
    # As a new release of Tarn would, this gives the same script another identity.
    (tmp_path / "unused-1.0.dist-info").mkdir()
    flags = [f"--from={way}", "--yes", *["--start-at=latest"] * (way == "backfill")] * (way not in ("stop", "crash"))
    with launch(tmp_path, MIXED, *flags) as job:
        job.await_protection()
        job.send("in", 0, 0)
        wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > 2)
        assert job.values("out", 1) == [1, 1, 2]


def test_another_version_of_an_imported_library_is_other_code(tmp_path: Path) -> None:
    # The script's variables do not show that it uses the library. `KEY` stands for what the new version changes.
    code = "from msgspec import __version__\nimport os\nKEY = 7 if os.path.exists('msgspec-99.dist-info') else 'a'"
    code += COUNT.format(out="out").replace('"a"', "KEY")
    with launch(tmp_path, code) as job:
        job.await_protection()
        ask(job, 0)
        stop(job)
    (tmp_path / "msgspec-99.dist-info").mkdir()
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("in", 0)
        wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > 1)
        assert "first key is of type int" in str(job.status().get("error"))


def test_a_savepoint_does_not_vouch_for_code_that_has_yet_to_make_a_key(tmp_path: Path) -> None:
    code = COUNT.format(out="out")
    with launch(tmp_path, code) as job:
        job.await_protection()
        ask(job, 0)
        stop(job)
    with launch(tmp_path, code.replace('"a"', "7")) as job:
        job.await_protection()
        job.tarn("savepoint", str(tmp_path / "saved"))
    with launch(tmp_path, code.replace('"a"', "7"), "--from=saved", "--yes", parallelism=2) as job:
        job.await_protection()
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=1")
        job.send("in", 0)
        wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > 1)
        assert "first key is of type int" in str(job.status().get("error"))


@known_issue("failed trials")
def test_a_trial_that_fails_at_its_first_key_is_taken_back(tmp_path: Path) -> None:
    code = LIMIT.format(default=0, version=1)
    with launch(tmp_path, code) as job:
        job.await_protection()
        ask(job, 100)

        def send_a_key() -> None:
            job.send("in", 0)
            wait_for(lambda: job.status().get("error") or len(job.lines("out", 1)) > 1)

        upgrade_and_revert(job, code.replace('"a"', "7"), send_a_key)
        expect(job.status()["state"], "running", symptom="failed")


def test_a_job_that_was_not_stopped_refuses_another_default(tmp_path: Path) -> None:
    code = COUNT.format(out="out").replace("process(count", "process(count, state=lambda: [{}]")
    with launch(tmp_path, code.format(1)) as job:
        job.await_protection()
        ask(job, 0)
        job.tarn("checkpoint")
    with launch(tmp_path, code.format(2).replace('"cards"', '"cards", version=2')) as job:
        assert "default" in settled(job)
    with launch(tmp_path, code.format(1)) as job:
        job.await_protection()
        assert ask(job, 0) == 3
