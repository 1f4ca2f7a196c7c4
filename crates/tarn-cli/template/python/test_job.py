from collections.abc import Callable

from job import Count, Visit, job
from tarn.testing import TestRun


def test_a_count_outlives_a_crash(tarn_run: Callable[..., TestRun]) -> None:
    run = tarn_run(job)
    run.send("visits", Visit("home"))
    run.step()
    run.crash()
    run.send("visits", Visit("home"))
    assert run.take("counts", Count) == [Count("home", 1), Count("home", 2)]
