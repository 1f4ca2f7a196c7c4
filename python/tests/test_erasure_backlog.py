"""An erasure during a backlog."""

import hashlib
from pathlib import Path

from known_issues import launch
from support import wait_for

# One message gives all the cards in one step, so that they share a frame. Scoring them takes longer than an erasure would.
CARDS = """
import hashlib
import time

class Total(tarn.State):
    count: int = 0

def cards(batch: list[int]) -> list[str]:
    return [hashlib.sha256(bytes([batch[0]]) + b"%d" % n).hexdigest()[:20] for n in range(batch[1])]

def score(card: str) -> str:
    time.sleep(0.04)
    return card

def count(card: str, total: Total) -> str:
    total.count += 1
    return card

job = tarn.Job("cards")
scored = job.source("in", list[int]).flat_map(cards).key_by(lambda _: 0).map(score)
scored.key_by(lambda it: it).process(count).sink("out")
"""
WARM_UP = 10


def test_no_checkpoint_keeps_a_record_that_was_done_with_in_a_frame_that_was_not(tmp_path: Path) -> None:
    card = hashlib.sha256(b"\x010").hexdigest()[:20]
    with launch(tmp_path, CARDS) as job:
        job.await_protection()
        # From these the task learns how slow it is, and so reads a large frame in parts.
        for number in range(WARM_UP):
            job.send("in", [2 + number, 1])
            job.lines("out", number + 1)
        job.send("in", [1, 500])
        wait_for(lambda: card in job.tarn("tail", "out", "--no-follow"))
        job.tarn("erase", "--stages=count", f"--key={card}")
        assert not is_stored(tmp_path / "tarn-data/checkpoints", card)


def is_stored(folder: Path, card: str) -> bool:
    """The next periodic checkpoint may prune a file meanwhile, so it looks again if one has gone."""
    try:
        return any(card.encode() in path.read_bytes() for path in folder.rglob("*") if not path.is_dir())
    except FileNotFoundError:
        return is_stored(folder, card)
