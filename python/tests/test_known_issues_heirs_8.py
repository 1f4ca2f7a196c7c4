"""An open bug of step budgets; see docs/known-issues.md."""

from collections import Counter
from pathlib import Path

from known_issues import expect, known_issue, launch

SLOW = """
import time

def score(_: str, __: None, cx: tarn.Context) -> int:
    time.sleep(0.02)
    return cx.now_us()

job = tarn.Job("scores")
job.source("in", tarn.Text()).key_by(lambda _: 0).process(score).sink("out")
"""


@known_issue("heirs-801")
def test_a_large_record_does_not_lengthen_the_next_step_of_a_slow_stage(tmp_path: Path) -> None:
    """The records of one step have one reading of the clock."""
    texts = ["x" * (20_000 if it % 60 == 20 else 10) for it in range(320)]
    with launch(tmp_path, SLOW) as job:
        job.await_protection()
        job.send("in", *texts)
        clocks: list[int] = []
        while len(clocks) < len(texts):
            clocks = job.values("out", len(clocks) + 1)
            expect("long" if max(Counter(clocks).values()) > 40 else "short", "short", symptom="long")
