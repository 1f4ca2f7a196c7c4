"""Open bugs in upgrades, imports, recovery and the console; see docs/known-issues.md."""

import json
import shutil
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import tarn
from known_issues import expect, known_issue, launch, running, script, settled, stop
from support import Launcher, wait_for
from tarn.testing import JobFailed


def after_upgrade(old: tarn.Job, new: tarn.Job, before: dict[str, object], after: dict[str, object]) -> object:
    """What `new` gives within a minute, or "refused". `before` and `after` have a record for each of some streams."""
    with running(old) as run:
        for stream, record in before.items():
            run.send(stream, record)
        run.take("out")
        try:
            run.restart_as(new)
            for stream, record in after.items():
                run.send(stream, record)
            run.advance(60)
            return run.take("out")
        except (JobFailed, tarn.PlanError):
            return "refused"


@known_issue("unhinted_keys")
def test_an_upgrade_to_another_type_of_unhinted_key_is_refused() -> None:
    def count(_: int, seen: list[int]) -> int:
        seen.append(0)
        return len(seen)

    old, new = tarn.Job("cards", version=1), tarn.Job("cards", version=2)
    old.source("in", int).key_by(lambda it: it).process(count).sink("out")
    new.source("in", int).key_by(lambda it: str(it)).process(count).sink("out")
    expect(after_upgrade(old, new, {"in": 7}, {"in": 7}), "refused", symptom=[1])


@known_issue("admin-12")
def test_an_upgrade_to_another_type_of_state_is_refused() -> None:
    def note(terminal: int, seen: list[int]) -> None:
        seen.append(terminal)

    def is_known(terminal: int, seen: list[str]) -> bool:
        return str(terminal) in seen

    old, new = tarn.Job("cards", version=1), tarn.Job("cards", version=2)
    old.source("in", int).key_by(lambda it: it).process(note, name="judge").sink("out")
    new.source("in", int).key_by(lambda it: it).process(is_known, name="judge").sink("out")
    expect(after_upgrade(old, new, {"in": 7}, {"in": 7}), "refused", symptom=[False])


@known_issue("admin-10")
def test_an_upgrade_that_would_drop_timers_is_refused() -> None:
    def hold(_: int, __: None, cx: tarn.Context) -> None:
        cx.set_timer(8)

    def ignore(_: int, __: None) -> None:
        pass

    old, new = tarn.Job("cards", version=1), tarn.Job("cards", version=2)
    old.source("in", int).key_by(lambda it: it).process(hold, on_timer=lambda _: "released").sink("out")
    new.source("in", int).key_by(lambda it: it).process(ignore, name="hold").sink("out")
    expect(after_upgrade(old, new, {"in": 7}, {}), "refused", symptom=[])


@known_issue("admin-8")
def test_a_table_that_gains_an_old_source_gets_its_entries() -> None:
    def build(version: int) -> tarn.Job:
        job = tarn.Job("cards", version=version)
        own, shared = (job.source(it, tarn.Changelog(tarn.Text(), tarn.Json(int))) for it in ("own", "shared"))
        cards = job.source("in", str).key_by(lambda it: it)
        first = cards.join_table(own if version == 1 else own.union(shared), lambda _, it: [it], name="one")
        first.join_table(shared, lambda one, it: [*one, it], name="two").sink("out")
        return job

    got = after_upgrade(build(1), build(2), {"shared": ("a", 5)}, {"in": "a"})
    expect(got, [[5, 5]], "refused", symptom=[[None, 5]])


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


@known_issue("admin-4")
def test_going_back_past_a_changed_default_keeps_values(tmp_path: Path) -> None:
    with launch(tmp_path, LIMIT.format(default=50, version=1)) as job:
        job.await_protection()
        ask(job, 100)
        code = LIMIT.format(default=100, version=2) + 'job.change_default("judge", since=2)'
        upgrade_and_revert(job, code, lambda: ask(job, 0))
        expect(ask(job, 0), 100, symptom=50)


FEATURE = """
job = tarn.Job("cards", version={version}, dead_letters="failed")
cards = job.source("in", int).key_by(lambda _: "a").features(dict({name}=tarn.Count()), over=["30d"], name="card")
cards.map(lambda it: it.features["{name}_30d"]).sink("out")
"""


@known_issue("admin-9")
def test_going_back_past_a_dropped_feature_keeps_its_history(tmp_path: Path) -> None:
    with launch(tmp_path, FEATURE.format(name="old", version=1)) as job:
        job.await_protection()
        ask(job, 0)
        upgrade_and_revert(job, FEATURE.format(name="new", version=2), lambda: ask(job, 0))
        expect(ask(job, 0), 2, 3, symptom=1)


LEVEL = """
import enum
class Level(enum.Enum):
    LOW = 1
    {member} = {version} + 1
def judge(it: int, levels: list[Level]):
    levels.append(Level.{member})
    return it
job = tarn.Job("cards", version={version}, dead_letters="failed")
job.source("in", int).key_by(lambda _: "a").process(judge).sink("out")
"""


@known_issue("lifecycle-8")
def test_going_back_does_not_leave_the_job_failed(tmp_path: Path) -> None:
    with launch(tmp_path, LEVEL.format(member="HIGH", version=1)) as job:
        job.await_protection()
        upgrade_and_revert(job, LEVEL.format(member="MEDIUM", version=2), lambda: ask(job, 0))
        error = settled(job)
        expect("unreadable" if 'stage "judge"' in error else error, "", symptom="unreadable")


SHARES = """
def share(it):
    return 100 // it
job = tarn.Job("shares", dead_letters="failed")
job.source("in", int).key_by(lambda it: it).map(share).sink("out")
"""


@known_issue("console-2")
def test_the_console_shows_a_numeric_key_as_it_is(tmp_path: Path) -> None:
    with launch(tmp_path, SHARES) as job:

        def shown() -> set[str]:
            job.send("in", 7)
            with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
                return {it["key"] for it in json.load(answer)["output"]}

        job.await_protection()
        expect(wait_for(shown), {"7"}, symptom={str(7 << 56)})


BLOCKED = """
def judge(_: int, __: None, blocked):
    return len(blocked)
job = tarn.Job("cards")
blocked = job.source("blocked", tuple[int, int]).broadcast("list")
job.source("in", int).key_by(lambda it: it).process_with_broadcast(blocked, judge).sink("out")
"""


@known_issue("tools-6")
def test_a_task_that_is_given_up_gets_the_broadcast_state_of_the_others(tmp_path: Path) -> None:
    def lengths(job: Launcher) -> set[int]:
        count = len(job.tarn("tail", "out", "--no-follow").splitlines())
        job.send("in", *range(100))
        return set(job.values("out", count + 100)[count:])

    with launch(tmp_path, BLOCKED, parallelism=2) as job:
        job.await_protection()
        job.send("blocked", [7, 1])
        wait_for(lambda: lengths(job) == {1})
        stop(job)
    parts = list(tmp_path.glob("tarn-data/checkpoints/*/*/parts/*"))
    last_task = max(int(it.name.rsplit("_", 1)[1]) for it in parts)
    for part in parts:
        if part.name.endswith(f"_{last_task}"):
            part.unlink()
    for folder in tmp_path.glob("tarn-data/worker-*/"):
        shutil.rmtree(folder)
    with launch(tmp_path, BLOCKED, parallelism=2) as job:
        assert "cannot restore" in settled(job)
        job.tarn("recover", "--yes")
        job.await_protection()
        expect(lengths(job), {1}, symptom={0, 1})


@known_issue("fixes-3")
def test_a_key_that_fits_its_hint_only_loosely_goes_through_an_upgrade() -> None:
    def price(record: int) -> float:
        return record

    def count(_: int, seen: list[int]) -> int:
        seen.append(0)
        return len(seen)

    old, new = tarn.Job("prices", version=1), tarn.Job("prices", version=2)
    for job in old, new:
        job.source("in", int).key_by(price).process(count).sink("out")
    expect(after_upgrade(old, new, {"in": 7}, {"in": 7}), [2], symptom="refused")
