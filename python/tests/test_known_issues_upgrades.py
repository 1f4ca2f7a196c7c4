"""Open bugs in upgrades, imports, recovery and the console; see docs/known-issues.md."""

import json
import urllib.request
from pathlib import Path

import duckdb
from known_issues import expect, known_issue, launch, settled
from support import wait_for
from test_going_back import ask

SHARES = """
def share(it):
    return 100 // it
job = tarn.Job("shares", dead_letters="failed")
job.source("in", int).key_by(lambda it: it).map(share).sink("out")
"""


@known_issue("known-127-edit")
def test_a_comment_in_the_script_does_not_stop_the_replay_of_a_dead_letter(tmp_path: Path) -> None:
    with launch(tmp_path, SHARES, "--checkpoint-interval", "1h") as job:
        job.await_protection()
        job.tarn("checkpoint")
        job.send("in", 0)
        job.values("failed", 1)
    with launch(tmp_path, "# A comment.\n" + SHARES) as job:
        if not (outcome := settled(job)):
            job.send("in", 5)
            outcome = wait_for(lambda: job.status().get("error") or job.tarn("tail", "out", "--no-follow") and "runs")
        expect("differs" if "gave different output" in outcome else outcome, "runs", symptom="differs")


@known_issue("console-2")
def test_the_console_shows_a_numeric_key_as_it_is(tmp_path: Path) -> None:
    with launch(tmp_path, SHARES) as job:

        def shown() -> set[str]:
            job.send("in", 7)
            with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
                return {it["key"] for it in json.load(answer)["output"]}

        job.await_protection()
        expect(wait_for(shown), {"7"}, symptom={str(7 << 56)})


NUMBERED = """
class Total(tarn.State):
    n: int = 0
def card(_: int, total: Total):
    total.n += 1
    return total.n
job = tarn.Job("cards")
numbers = job.source("in", int).key_by(lambda _: "a").process(card)
numbers.sink("out")
numbers.reorder(lambda it: it, first=1, name="in-turn").sink("ordered")
"""


@known_issue("known-128-import")
def test_an_imported_count_does_not_leave_reorder_waiting(tmp_path: Path) -> None:
    duckdb.sql(f"COPY (SELECT 'a' AS key, 5 AS n) TO '{tmp_path}/card.parquet'")
    with launch(tmp_path, NUMBERED, "--import", "card=card.parquet") as job:
        if "in-turn" not in settled(job):
            assert ask(job, 0) == 6
            job.tarn("checkpoint")
            expect(len(job.tarn("tail", "ordered", "--no-follow").splitlines()), 1, symptom=0)
