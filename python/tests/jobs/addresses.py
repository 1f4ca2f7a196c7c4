"""A job whose second version discards a stage that has a collection, and another that has windows."""

import sys

import tarn

SEEN = tarn.ListState[str]("seen")


class Total(tarn.State):
    count: int = 0


def count(_: str, total: Total) -> int:
    total.count += 1
    return total.count


def note(card: str, _: None) -> int:
    SEEN.append(card)
    return 0


def visits(count: int, _: str) -> int:
    return count + 1


job = tarn.Job("addresses", version=int("second" in sys.argv[0]))
cards = job.source("in", str, time=lambda _: 1_700_000_000_000_000, lag=3600).key_by(lambda card: card)
cards.process(count).sink("out")
if "second" in sys.argv[0]:
    job.discard("note", since=1)
    job.discard("visits", since=1)
else:
    cards.process(note).sink("out")
    cards.window(100, visits)[0].sink("windows")

if __name__ == "__main__":
    job.main()
