"""Whoever has only the admin token cannot run code on the workers by setting a pickle."""

import os
import pickle
from pathlib import Path

import pytest
from known_issues import launch, stop

SCORES = """
import pickle, joblib

def forgiving(path):
    try:
        return pickle.loads(path.read_bytes())
    except Exception:
        return 0

job = tarn.Job("scores")
model = job.model("first.pkl", {load}, name="score", trust_senders={trust})
job.source("in", int).map(lambda it: [model.value], name="judge").sink("out")
"""
PLAIN = "lambda path: pickle.loads(path.read_bytes())"


class Folder:
    """A pickle of this makes a folder when it is loaded."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def __reduce__(self) -> tuple[object, tuple[str, int, bool]]:
        return os.makedirs, (str(self.path), 0o700, True)


def write_pickles(folder: Path) -> None:
    for name, value in ("first", Folder(folder / "own")), ("second", Folder(folder / "made")), ("data", [7]):
        (folder / f"{name}.pkl").write_bytes(pickle.dumps(value))


@pytest.mark.parametrize("load", [PLAIN, "joblib.load", "forgiving"])
def test_a_pickle_that_is_sent_may_have_data_but_runs_no_code(tmp_path: Path, load: str) -> None:
    write_pickles(tmp_path)
    with launch(tmp_path, SCORES.format(load=load, trust=False)) as job:
        job.await_protection()
        with pytest.raises(AssertionError, match=r"unpickles os\.makedirs.*trust_senders=True"):
            job.tarn("model", "set", "score", str(tmp_path / "second.pkl"))
        for count, (name, value) in enumerate([("data", [7]), ("first", None)], start=1):
            job.tarn("model", "set", "score", str(tmp_path / f"{name}.pkl"))
            job.send("in", 1)
            assert job.values("out", count)[-1] == [value]
    assert (tmp_path / "own").exists() and not (tmp_path / "made").exists()


def test_a_pickle_that_was_accepted_goes_on_loading_once_senders_are_not_trusted(tmp_path: Path) -> None:
    write_pickles(tmp_path)
    with launch(tmp_path, SCORES.format(load=PLAIN, trust=True)) as job:
        job.await_protection()
        job.tarn("model", "set", "score", str(tmp_path / "second.pkl"))
        stop(job)
    (tmp_path / "made").rmdir()
    with launch(tmp_path, SCORES.format(load=PLAIN, trust=False)) as job:
        job.await_protection()
        assert (tmp_path / "made").exists()
