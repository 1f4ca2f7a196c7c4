"""Open bugs of upgrades, savepoints and the end of a backfill; see docs/known-issues.md."""

import json
import subprocess
from pathlib import Path

import duckdb
from known_issues import expect, known_issue, launch, script
from support import PATIENCE_S, PROGRAMS, Launcher

START_US, SECOND_US, DAY_US = 1_699_999_980 * 10**6, 10**6, 86_400 * 10**6


def save_and_stop(job: Launcher, name: str = "monday") -> None:
    job.tarn("savepoint", str(job.folder / name), "--stop")
    job.process.wait(PATIENCE_S)


LIMITED = """
import dataclasses, functools
@dataclasses.dataclass
class Card:
    tier: str = "gold"
    count: int = 0
    @functools.cached_property
    def limit(self) -> int:
        return {"gold": 5000, "blocked": 0}[self.tier]
def judge(_: int, card: Card) -> tuple[str, int]:
    card.count += 1
    return card.tier, card.limit
job = tarn.Job("limits")
job.source("payments", int).key_by(lambda it: it).process(judge).sink("out")
"""


@known_issue("tools-801")
def test_an_edited_row_does_not_keep_what_was_cached_before_the_edit(tmp_path: Path) -> None:
    with launch(tmp_path, LIMITED) as job:
        job.await_protection()
        job.send("payments", 4000)
        job.lines("out", 1)
        save_and_stop(job)
    rows = f"SELECT * REPLACE ('blocked' AS tier) FROM '{tmp_path}/monday/judge/values/*.parquet'"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/mended.parquet'")
    with launch(tmp_path, LIMITED, "--from", "monday", "--import", "judge=mended.parquet", "--yes") as job:
        job.await_protection()
        job.send("payments", 4000)
        expect(job.values("out", 2)[1], ["blocked", 0], symptom=["blocked", 5000])


REORDERED = """
job = tarn.Job("ledger")
job.source("entries", dict).key_by(lambda _: 0).reorder(lambda it: it["number"], first=0, name="turns").sink("out")
"""


@known_issue("tools-806")
def test_a_backfill_gives_or_names_the_records_that_are_left_in_a_reorder(tmp_path: Path) -> None:
    (tmp_path / "entries").write_text("".join(json.dumps({"number": it}) + "\n" for it in (0, 2, 3)))
    flags = ["--input", "entries=entries", "--output", "out=out", "--parallelism", "1"]
    command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", f"{PROGRAMS}/python", str(script(tmp_path, REORDERED))]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    if '"turns"' not in done.stdout + done.stderr:
        expect(duckdb.execute(f"SELECT count(*) FROM '{tmp_path}/out/*.parquet'").fetchall(), [(3,)], symptom=[(1,)])
