"""An erasure from all stages asks before it takes two things for having one key."""

from pathlib import Path

import pytest
from known_issues import launch

COUNTS = """
class Total(tarn.State):
    count: int = 0

def count(it: int, total: Total) -> int:
    total.count += 1
    return total.count

job = tarn.Job("payments")
cards = job.source("cards", int).key_by(lambda it: it)
cards.process(count, name="card").process(count, name="card-again").sink("of-cards")
job.source("terminals", int).key_by(lambda it: it).process(count, name="terminal").sink("of-terminals")
"""


def test_a_number_that_is_both_a_card_and_a_terminal_is_erased_only_with_consent(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTS, parallelism=2) as job:
        job.await_protection()
        job.send("cards", 4000, 5000)
        job.send("terminals", 4000)
        job.values("of-cards", 2)
        job.values("of-terminals", 1)
        erase = ["erase", "--all-stages", "--state-only"]
        with pytest.raises(AssertionError, match=r'4000 has state in \["card", "card-again"\] and in \["terminal"\]'):
            job.tarn(*erase, "--key=5000", "--key=4000")
        assert 'erased 5000 from ["card", "card-again"]' in job.tarn(*erase, "--key=5000")
        assert 'erased 4000 from ["card", "card-again", "terminal"]' in job.tarn(*erase, "--key=4000", "--any-kind")
