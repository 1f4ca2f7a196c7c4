"""The value of a `cached_property` lasts until its object is edited, or the job's version changes."""

import dataclasses
import functools
import uuid
from pathlib import Path

import duckdb
import pytest
import tarn
from known_issues import launch, running
from support import PATIENCE_S

LIMITED = """
import dataclasses, functools, uuid
@dataclasses.dataclass
class Card:
    tier: str = "gold"
    @functools.cached_property
    def terms(self) -> tuple[int, str]:
        return {"gold": 5000, "blocked": 0}[self.tier], uuid.uuid4().hex
def judge(_: int, card: Card) -> tuple[int, str, int]:
    card.count = getattr(card, "count", 0) + 1
    return *card.terms, card.count
def judge_nested(payment: int, cards: dict) -> tuple[int, str, int]:
    return judge(payment, cards.setdefault("main", Card()))
job = tarn.Job("limits")
job.source("payments", int).key_by(lambda it: it).process(FUNCTION, name="judge").sink("out")
"""


@pytest.mark.parametrize("function", ["judge", "judge_nested"])
def test_only_an_edited_row_loses_what_it_has_cached(tmp_path: Path, function: str) -> None:
    code = LIMITED.replace("FUNCTION", function)
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("payments", 4000, 4001)
        _, (_, token, _) = job.values("out", 2)
        job.tarn("savepoint", str(tmp_path / "monday"), "--stop")
        job.process.wait(PATIENCE_S)
    column = "tier" if function == "judge" else "value"
    edited = f"if(key = 4000, replace({column}, 'gold', 'blocked'), {column}) AS {column}"
    rows = f"SELECT * REPLACE ({edited}) FROM '{tmp_path}/monday/judge/values/*.parquet'"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/mended.parquet'")
    with launch(tmp_path, code, "--from", "monday", "--import", "judge=mended.parquet", "--yes") as job:
        job.await_protection()
        job.send("payments", 4000, 4001)
        (limit, _, count), untouched = job.values("out", 4)[2:]
        assert (limit, count, untouched) == (0, 2, [5000, token, 2])


@dataclasses.dataclass
class Card:
    @functools.cached_property
    def token(self) -> str:
        return uuid.uuid4().hex


def tokens(version: int) -> tarn.Job:
    job = tarn.Job("tokens", version=version)
    cards = job.source("in", int).key_by(lambda it: it)
    cards.process(lambda _, card: card.token, state=Card, name="cards").sink("out")
    return job


def test_a_cached_value_outlasts_a_restart_but_not_an_upgrade() -> None:
    with running(tokens(1)) as run:
        given = []
        for version in 1, 1, 2, 2:
            run.restart_as(tokens(version))
            run.send("in", 4000)
            given += run.take("out")
    assert given[0] == given[1] != given[2] == given[3]
