"""Keys are shown as they are, and whatever is shown can be looked up, set and erased."""

import json
import runpy
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from known_issues import launch
from support import EXAMPLES, JOBS, Launcher, wait_for

FLAGS = ["--disk-reserve", "1MiB", "--partitions", "1", "--parallelism", "1"]


def ask(job: Launcher, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(f"{job.variables['TARN_URL']}{path}", data) as answer:
        return json.load(answer)


def test_random_keys_of_every_type_are_shown_as_they_are_and_are_found_as_they_are_shown(tmp_path: Path) -> None:
    script = runpy.run_path(str(JOBS / "spelt.py"))
    cases, hints = script["CASES"], script["HINTS"]
    shown: dict[tuple[str, int], str] = {}

    def has_seen(count: int) -> bool:
        shown.update({(it["stream"], int(it["value"])): it["key"] for it in ask(job, "/history")["output"]})
        unseen = [place for place in range(len(cases)) if not {("loose", place), ("typed", place)} <= shown.keys()]
        job.send("in", *unseen[:8])
        return len(cases) - len(unseen) >= count

    with Launcher(tmp_path, JOBS / "spelt.py", flags=FLAGS) as job:
        job.await_protection()
        for count in range(len(cases) % 8, len(cases) + 1, 8):
            wait_for(partial(has_seen, count))
        job.tarn("checkpoint")
        by_stage: dict[str, list[str]] = {}
        for (stream, place), text in shown.items():
            hint, key, as_json = cases[place]
            stage = stream if stream == "loose" else f"typed-{hints.index(hint)}"
            assert text == json.loads(as_json) or repr(json.loads(text)) == repr(json.loads(as_json)), (stage, key)
            answer = ask(job, "/state", {"stage": stage, "key": text})
            assert answer["state"]["value"] == {"place": place}, (stage, key, text, answer)
            by_stage.setdefault(stage, []).append(text)

        # Digits and `null` are there both as text and as JSON, and text both with quotes and without.
        with pytest.raises(AssertionError, match="has state for both"):
            job.tarn("erase", "--all-stages", *(f"--key={it}" for it in by_stage["loose"]))
        clear = [it for it in by_stage["loose"] if "also" not in ask(job, "/state", {"stage": "loose", "key": it})]
        said = job.tarn("erase", "--stages=loose", "--state-only", *(f"--key={it}" for it in clear))
        assert f"erased {len(clear)} keys" in said and len(clear) >= len(cases) - 4
        assert all(ask(job, "/state", {"stage": "loose", "key": it})["state"]["value"] is None for it in clear)


def test_a_card_that_may_be_text_or_a_number_is_found_and_erased_by_its_digits(tmp_path: Path) -> None:
    def count() -> Any:
        return json.loads(job.tarn("state", "card", "4000"))["state"]["features"]["count_30d"]

    with Launcher(tmp_path, EXAMPLES / "authorise.py", flags=FLAGS) as job:
        job.await_protection()
        payment = {"id": "1", "card": "4000", "terminal": "quay", "cents": 250}
        wait_for(lambda: "count_30d" in ask(job, "/serve/authorise", payment))
        wait_for(count)
        with pytest.raises(AssertionError, match=r"its keys are of type str \| int"):
            job.tarn("state", "card", "1.5", "--number")
        said = job.tarn("erase", "--key=4000", "--key=1", "--all-stages", "--state-only")
        assert 'erased "4000" from ["card"]' in said and 'erased "1" from ["authorise-admit"' in said
        assert count() == 0


def test_the_leader_goes_on_leading_while_it_reads_the_keys_of_an_erasure(tmp_path: Path) -> None:
    with ThreadPoolExecutor() as pool, Launcher(tmp_path, JOBS / "slow_keys.py", flags=FLAGS) as job:
        job.await_protection()
        job.send("in", 1)
        job.lines("out", 1)
        erasure = pool.submit(job.tarn, "erase", "--key=GOLD", "--stages=tier", "--state-only")
        wait_for((tmp_path / "reading").exists)
        job.tarn("checkpoint")
        assert not erasure.done()
        (tmp_path / "go").touch()
        assert 'erased "gold" from ["tier"]' in erasure.result()


HIDDEN = """
from typing import Any
class Nothing(tarn.State):
    pass
kept = tarn.ListState[int]("kept")
def remind(_: Any, state: Nothing, cx: tarn.Context) -> list[int]:
    cx.set_timer(3600)
    return []
def keep(_: Any, state: Nothing, cx: tarn.Context) -> list[int]:
    kept.append(1)
    return []
job = tarn.Job("hidden")
keys = job.source("in", Any, time=lambda _: 1_700_000_000_000_000, lag=3600)
keyed = keys.key_by(lambda it: it)
keyed.process(remind, on_timer=lambda _, cx: [0], name="timers").sink("never")
keyed.process(keep, name="lists").sink("never-1")
keyed.sort_by_time(name="sort")[0].sink("never-2")
keyed.left_interval_join(keyed.filter(lambda _: False), before=0, after=1, name="left")[0].sink("never-3")
table = keys.map(lambda it: (it, 1))
keyed.filter(lambda _: False).join_as_of(table, lambda it, _: it, name="versions")[0].sink("never-4")
keyed.join_as_of(table.filter(lambda _: False), lambda it, _: it, name="waiting")[0].sink("never-5")
keyed.map(lambda it: [type(it).__name__]).sink("out")
"""
HIDING = ["left", "lists", "sort", "timers", "versions", "waiting"]


def test_an_erasure_takes_no_two_keys_for_one_text_though_their_state_cannot_be_shown(tmp_path: Path) -> None:
    with launch(tmp_path, HIDDEN, parallelism=2) as job:
        job.await_protection()
        job.send("in", 4000, '"4000"', 5000, '"6000"')
        assert sorted(job.values("out", 4)) == [["int"], ["int"], ["str"], ["str"]]
        for stage in HIDING:
            with pytest.raises(AssertionError, match="has state for both .*--type"):
                job.tarn("erase", "--stages", stage, "--key=4000", "--state-only")
        said = job.tarn("erase", "--all-stages", "--key=4000", "--type=int", "--state-only")
        assert f"erased 4000 from {json.dumps(HIDING)}" in said
        said = job.tarn("erase", "--all-stages", "--key=4000", "--key=5000", "--key=6000", "--state-only")
        assert f"erased 3 keys from {json.dumps(HIDING)}" in said
