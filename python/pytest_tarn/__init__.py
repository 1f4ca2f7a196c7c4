"""The fixture `tarn_run`. This is apart from the package, so that only tests which use it import Tarn."""

from collections.abc import Callable, Generator, Iterator
from typing import TYPE_CHECKING, Any

import pytest

if TYPE_CHECKING:
    from tarn.testing import TestRun

RUNS = pytest.StashKey[list["TestRun"]]()


@pytest.fixture
def tarn_run(request: pytest.FixtureRequest) -> Iterator[Callable[..., "TestRun"]]:
    """Starts a `tarn.testing.TestRun`. The test passes only if that run also replays in a fresh process."""
    from tarn.testing import TestRun

    runs = request.node.stash.setdefault(RUNS, [])

    def start(*arguments: Any, **keywords: Any) -> TestRun:
        run = TestRun(*arguments, **keywords)
        runs.append(run)
        return run

    yield start
    for run in runs:
        run.close()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None, None, None]:
    """Replays as part of the test, so that a difference is its failure and not an error in its teardown."""
    yield
    for run in item.stash.get(RUNS, []):
        run.replay_in_fresh_process()
