"""A model that has been replaced is freed."""

from pathlib import Path

from limits import Job

CYCLES = """
import pathlib, weakref
class Scorer:
    def __init__(self, path):
        self.predict = self.linear
        weakref.finalize(self, pathlib.Path({folder!r}, "freed-" + path.read_text()).touch)
    def linear(self, cents: int) -> int:
        return cents
job = tarn.Job("scoring")
model = job.model("0.txt", Scorer, name="risk")
job.source("in", int).map(lambda cents: model.value.predict(cents)).sink("out")
"""


def test_a_replaced_model_that_refers_to_itself_is_freed(tmp_path: Path) -> None:
    (tmp_path / "0.txt").write_text("0")
    first_few = [tmp_path / f"freed-{number}" for number in (1, 2, 3)]
    with Job(tmp_path, CYCLES.format(folder=str(tmp_path)), "--checkpoint-interval=1s") as job:
        for number in range(1, 60):
            (tmp_path / f"{number}.txt").write_text(str(number))
            job.tarn("model", "set", "risk", str(tmp_path / f"{number}.txt"))
            job.tarn("checkpoint")
            if all(it.exists() for it in first_few):
                break
        assert all(it.exists() for it in first_few)
