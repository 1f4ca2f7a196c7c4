"""Open bugs of stored cached values; see docs/known-issues.md. Each test passes with a plain `property`."""

import sys
from pathlib import Path

import duckdb
from known_issues import expect, known_issue, launch, script, settled
from support import PATIENCE_S

PROPERTY = "functools.cached_property"

TERMS = """
import dataclasses, functools
@dataclasses.dataclass
class Terms:
    limit: int
    {more}
@dataclasses.dataclass
class Card:
    count: int = 0
    @{decorator}
    def terms(self) -> Terms:
        return Terms({limit})
def judge(_: int, card: Card) -> list[int]:
    card.count += 1
    return [card.count, card.terms.limit]
job = tarn.Job("limits", version={version})
job.source("payments", int).key_by(lambda it: it).process(judge, name="judge").sink("out")
"""


@known_issue("guards-801")
def test_an_upgrade_may_change_the_class_of_a_cached_value(tmp_path: Path) -> None:
    (tmp_path / "new").mkdir()
    new = script(tmp_path / "new", TERMS.format(decorator=PROPERTY, more="fee: int = 0", limit=100, version=2))
    with launch(tmp_path, TERMS.format(decorator=PROPERTY, more="", limit=5000, version=1)) as job:
        job.await_protection()
        job.send("payments", 4000)
        job.values("out", 1)
        try:
            job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", sys.executable, str(new))
        except AssertionError as error:
            expect("a stored object's class is gone" in str(error), False, symptom=True)
            raise
        job.send("payments", 4000)
        assert job.values("out", 2) == [[1, 5000], [2, 100]]


FIRST = """
import dataclasses, functools
@dataclasses.dataclass
class Payment:
    cents: int
@dataclasses.dataclass
class Card:
    tier: str = "gold"
    payments: list[Payment] = dataclasses.field(default_factory=list)
    @{decorator}
    def first(self) -> Payment:
        return self.payments[0]
def judge(_: int, card: Card) -> tuple[str, int]:
    card.payments.append(Payment(5))
    return card.tier, card.first.cents
job = tarn.Job("limits")
job.source("payments", int).key_by(lambda it: it).process(judge, name="judge").sink("out")
"""


@known_issue("guards-802")
def test_a_row_can_be_edited_though_it_has_cached_a_part_of_itself(tmp_path: Path) -> None:
    code = FIRST.format(decorator=PROPERTY)
    with launch(tmp_path, code) as job:
        job.await_protection()
        job.send("payments", 4000)
        job.values("out", 1)
        job.tarn("savepoint", str(tmp_path / "monday"), "--stop")
        job.process.wait(PATIENCE_S)
    rows = f"SELECT * REPLACE ('blocked' AS tier) FROM '{tmp_path}/monday/judge/values/*.parquet'"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/mended.parquet'")
    with launch(tmp_path, code, "--from", "monday", "--import", "judge=mended.parquet", "--yes") as job:
        refusal = settled(job)
        expect("it held one object in several places" in refusal, False, symptom=True)
        assert not refusal
        job.send("payments", 4000)
        assert job.values("out", 2) == [["gold", 5], ["blocked", 5]]
