"""Python jobs that releases of Tarn have saved go on under this build, with every answer right.

`saved` has a fixture for each stored format. If a test here fails, this build would lose or misread users' state. Never
make a fixture again to get past that: see "Stored bytes" in CONTRIBUTING.md.

Run as a script, this saves the fixture of the installed wheel. `scripts/save-jobs` does that.
"""

import itertools
import json
import runpy
import tarfile
import tempfile
from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from support import JOBS, Launcher, wait_for

FIXTURES = Path(__file__).parent / "saved"
JOB = JOBS / "saved.py"
CARDS, SAVED_AT, PAYMENTS = 3, 65, 120


class Payment(NamedTuple):
    id: int
    card: int
    amount: Decimal
    second: int

    @property
    def at(self) -> datetime:
        return datetime.fromtimestamp(self.second, UTC)

    @property
    def remind_after(self) -> int:
        """The last few before the job is saved set timers of the clock, which are not yet due by then."""
        return 15 if SAVED_AT - 5 <= self.id < SAVED_AT else 0


ALL = [Payment(n, n % CARDS, Decimal(f"{n % 7}.25"), 1_700_000_000 + n + n // 50 * 100) for n in range(PAYMENTS)]


def pay(launcher: Launcher, payments: list[Payment]) -> None:
    values = [it._asdict() | {"at": it.at.isoformat(), "remind_after": it.remind_after} for it in payments]
    lines = [json.dumps({"key": "all", "value": value}, default=str) + "\n" for value in values]
    launcher.tarn("send", "payments", input="".join(lines))


def answers(card: int) -> Iterator[list[Any]]:
    own, values_for = ALL[card::CARDS], runpy.run_path(str(JOB))["values_for"]
    for count, last in enumerate(own, 1):
        so_far, before = own[:count], own[count - 2].id if count > 1 else None
        spent, kept = sum(it.amount for it in so_far), None if before is None else values_for(before)
        recent, alike = [str(it.id) for it in so_far[-3:]], sum(it.amount == last.amount for it in so_far)
        yield ["account", card, count, str(spent), repr(kept), str(own[0].at), recent, alike]
        yield ["timer", card, last.second + 40]
        yield from [["timer", card, 0]] if last.remind_after else []
        yield ["sorted", card, last.id, before]
        yield ["rolling", card, last.id, sum(it.id for it in so_far if it.second + 200 >= last.second)]
        yield ["named", card, last.id, f"holder {card}" if card else None, {"daily": 100}]
    for start, window in itertools.groupby(own, lambda it: it.second // 60 * 60):
        yield ["window", card, start, str(sum(it.amount for it in window))]
    for _, group in itertools.groupby(own, lambda it: it.id // 50):
        session = list(group)
        yield ["session", card, session[0].second, str(sum(it.amount for it in session))]


def start(folder: Path, parallelism: int, *more: str) -> Launcher:
    flags = ["--parallelism", str(parallelism), "--partitions", "1", "--silence", "2s", "--disk-reserve", "1MiB"]
    return Launcher(folder, JOB, flags=[*flags, *more])


@pytest.mark.parametrize("parallelism", [2, 3])
@pytest.mark.parametrize("fixture", sorted(FIXTURES.iterdir()), ids=lambda it: it.name)
def test_a_saved_job_goes_on(tmp_path: Path, fixture: Path, parallelism: int) -> None:
    with tarfile.open(fixture) as archive:
        archive.extractall(tmp_path)
    assert_goes_on(tmp_path, parallelism)


def assert_goes_on(folder: Path, parallelism: int, *flags: str) -> None:
    expected = Counter(json.dumps(row) for card in range(CARDS) for row in answers(card))
    with start(folder, parallelism, *flags) as launcher:
        launcher.await_protection()
        pay(launcher, [*ALL[SAVED_AT:], Payment(0, 0, Decimal(0), 1_700_100_000)])
        messages = [json.loads(line) for line in launcher.lines("out", expected.total())]
    assert Counter(json.dumps(message["value"]) for message in messages) == expected
    keys = {(*it["value"][:2], *(str(it[field]) for field in it if field.startswith("key"))) for it in messages}
    assert len(keys) == len({key[:2] for key in keys}), "a record's message has another key than before the stop"


def save(folder: Path) -> None:
    with start(folder, 2) as launcher:
        # Format 19 was the last that the status did not show.
        stored_format = launcher.await_protection().get("release", {}).get("stored_format", 19)
        launcher.send("names", *[[card, f"holder {card}"] for card in range(1, CARDS)])
        launcher.send("limits", ["daily", 100])
        wait_for(lambda: all("holder" in launcher.tarn("state", "name", str(card)) for card in range(1, CARDS)))
        launcher.tarn("checkpoint")
        pay(launcher, ALL[:SAVED_AT])
        wait_for(lambda: sum(row[0] in ("account", "named") for row in launcher.values("out", 1)) == 2 * SAVED_AT)
        assert ["timer", 0, 0] not in launcher.values("out", 1), "a timer has fired too soon"
        launcher.tarn("stop")
        launcher.process.wait()
    with tarfile.open(FIXTURES / f"{stored_format}.tar.xz", "w:xz") as archive:
        for path in sorted((folder / "tarn-data").iterdir()):
            if path.suffix != ".log":
                archive.add(path, path.relative_to(folder))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        save(Path(scratch))
