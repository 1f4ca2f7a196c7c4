"""Jobs that must neither stop nor wait for good after an edit or an import."""

from pathlib import Path

import duckdb
from known_issues import expect, known_issue, launch, settled

SHARES = """
def share(it):
    return 100 // it
job = tarn.Job("shares", dead_letters="failed")
job.source("in", int).key_by(lambda it: it).map(share).sink("out")
"""


def test_comments_in_the_script_do_not_stop_the_replay_of_a_dead_letter(tmp_path: Path) -> None:
    with launch(tmp_path, SHARES, "--checkpoint-interval", "1h") as job:
        job.await_protection()
        job.tarn("checkpoint")
        job.send("in", 0)
        assert job.values("failed", 1)[0]["record"] == 0
    with launch(tmp_path, "# A comment.\n" * 100 + SHARES) as job:
        assert settled(job) == ""
        job.send("in", 5)
        assert job.values("out", 1) == [20]
        assert len(job.tarn("tail", "failed", "--no-follow").splitlines()) == 1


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


def test_an_imported_count_does_not_leave_reorder_waiting(tmp_path: Path) -> None:
    duckdb.sql(f"COPY (SELECT 'a' AS key, 5 AS n) TO '{tmp_path}/card.parquet'")
    duckdb.sql(f"COPY (SELECT 'a' AS key, 6 AS next) TO '{tmp_path}/turns.parquet'")
    with launch(tmp_path, NUMBERED, "--import=card=card.parquet") as job:
        assert "--import in-turn=FILE" in settled(job)
    with launch(tmp_path, NUMBERED, "--import=card=card.parquet", "--import=in-turn=turns.parquet") as job:
        assert settled(job) == ""
        job.send("in", 0)
        assert job.values("ordered", 1) == [6]


def test_a_reorder_that_goes_by_other_numbers_is_imported_with_no_rows(tmp_path: Path) -> None:
    duckdb.sql(f"COPY (SELECT 'b' AS key, 5 AS n) TO '{tmp_path}/card.parquet'")
    duckdb.sql(f"COPY (SELECT 'a' AS key, 6 AS next LIMIT 0) TO '{tmp_path}/turns.parquet'")
    with launch(tmp_path, NUMBERED, "--import=card=card.parquet", "--import=in-turn=turns.parquet") as job:
        assert settled(job) == ""
        job.send("in", 0)
        assert job.values("ordered", 1) == [1]


GIVEN = """
job = tarn.Job("steps")
job.source("in", int).key_by(lambda _: "a").reorder(lambda it: it, first=0, name="in-turn").sink("out")
"""


@known_issue("known-128")
def test_the_numbers_of_an_erased_key_may_go_on(tmp_path: Path) -> None:
    with launch(tmp_path, GIVEN) as job:
        job.await_protection()
        job.send("in", 0)
        job.values("out", 1)
        job.tarn("erase", "--key", "a", "--all-stages", "--state-only")
        job.send("in", 1)
        job.tarn("checkpoint")
        expect(len(job.tarn("tail", "out", "--no-follow").splitlines()), 2, symptom=1)
