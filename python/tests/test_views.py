"""Arrays that share memory within a value go on sharing it, and others stay apart, as in plain Python."""

import random
from pathlib import Path
from typing import Any

import duckdb
import numpy
import tarn
from known_issues import launch, settled
from numpy.lib.stride_tricks import as_strided, sliding_window_view
from support import Launcher, Start
from tarn import _native

COUNT = 300


def any_view(chance: random.Random, of: Any) -> Any:
    array = numpy.frombuffer(of, "i4") if isinstance(of, bytearray) else of
    flat = array.reshape(-1)
    start, end = sorted(chance.choices(range(flat.size + 1), k=2))
    views: list[Any] = [
        lambda: of,
        lambda: array.T,
        lambda: array[::-1] if array.ndim else array,
        lambda: array.copy(),
        lambda: flat[start:end],
        lambda: flat[start % 3 :: 3],
        lambda: flat[: flat.size // 2 * 2].reshape(-1, 2)[:, start % 2],
        lambda: flat[start % flat.size, ...],
        lambda: numpy.ascontiguousarray(flat).view("u1")[start:],
        lambda: numpy.broadcast_to(array, (2, *array.shape)),
        lambda: sliding_window_view(flat, min(2, flat.size)),
        lambda: as_strided(flat, (2, flat.size), (0, *flat.strides)),
    ]
    return chance.choice(views)() if flat.size else of


def arrays(seed: int) -> list[Any]:
    chance = random.Random(seed)
    made = [numpy.arange(24).reshape(4, 6), numpy.arange(12, dtype="i2"), bytearray(range(32))]
    for _ in range(10):
        made.append(any_view(chance, chance.choice(made)))
    return chance.choices(made, k=5)


def write(values: list[Any], seed: int, turn: int) -> str:
    """Changes one element through one of those that plain Python can write to, and shows them all."""
    is_writable = [isinstance(it, bytearray) or (it.size and it.flags.writeable) for it in arrays(seed)]
    if is_writable[turn]:
        chosen = values[turn]
        if isinstance(chosen, bytearray):
            chosen[seed % len(chosen)] = 100 + turn
        else:
            chosen.flat[seed % chosen.size] = 100 + turn
    return repr([(type(it).__name__, list(it) if isinstance(it, bytearray) else it.tolist()) for it in values])


KEPT = tarn.ValueState[Any]("arrays")


def writing() -> tarn.Job:
    def keep(record: tuple[int, int, Any], state: list[Any]) -> tuple[int, list[str]]:
        seed, turn, carried = record
        if not state:
            state += arrays(seed)
            KEPT.set(arrays(seed))
        element: Any = KEPT.get([])
        for earlier in range(turn):
            write(carried, seed, earlier)
        shown = [write(it, seed, turn) for it in (carried, state, element)]
        KEPT.set(element)
        return seed, shown

    job = tarn.Job("views")
    records = job.source("in", tuple[int, int]).map(lambda it: (it[0], it[1], arrays(it[0])))
    records.key_by(lambda it: it[0]).process(keep).sink("out")
    return job


def test_a_write_through_any_view_shows_where_it_does_in_plain_python(tarn_run: Start) -> None:
    run, plain = tarn_run(writing), list(map(arrays, range(COUNT)))
    for turn in range(5):
        run.send("in", *((seed, turn) for seed in range(COUNT)))
        assert sorted(run.take("out")) == [[seed, [write(plain[seed], seed, turn)] * 3] for seed in range(COUNT)]


def test_arrays_that_only_seem_to_overlap_are_stored_as_copies_are() -> None:
    matrix, fixed = numpy.arange(24.0).reshape(4, 6), numpy.frombuffer(bytes(16), "i4")
    for views in (
        list(matrix),
        list(matrix.T),
        [matrix[:, ::2], matrix[:, 1::2]],
        [matrix, matrix[:0]],
        [fixed, fixed[1:]],
    ):
        assert _native.encoded(views) == _native.encoded([it.copy() for it in views])


WEEK = """
import numpy
class Week(tarn.State):
    note: str = ""
    days: numpy.ndarray | None = None
    weekend: numpy.ndarray | None = None
def add(cents: int, week: Week):
    if week.days is None:
        week.days = numpy.zeros(7, "u1")
        week.weekend = week.days[5:]
    week.weekend[0] += cents
    return week.note, int(week.days.sum())
job = tarn.Job("week")
job.source("in", int).key_by(lambda _: "a").process(add).sink("out")
"""


def test_a_mend_keeps_a_view_or_is_refused(tmp_path: Path) -> None:
    def mended(folder: str, change: str) -> Launcher:
        rows = duckdb.connect().sql(f"SELECT * REPLACE ({change}) FROM '{tmp_path}/saved/add/values/*.parquet'")
        rows.to_parquet(str(tmp_path / "mended.parquet"))
        return launch(tmp_path, WEEK, "--dir", folder, "--from", "saved", "--import", "add=mended.parquet")

    with launch(tmp_path, WEEK) as job:
        job.await_protection()
        job.send("in", 10)
        job.values("out", 1)
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
    with mended("parted", "replace(weekend, '[10,0]', '[11,0]') AS weekend") as job:
        assert "change them all alike" in settled(job)
    with mended("noted", "'longer' AS note") as job:
        job.await_protection()
        job.send("in", 1)
        assert job.values("out", 1) == [["longer", 11]]
