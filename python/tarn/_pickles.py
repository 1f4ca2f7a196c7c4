"""Keeps a loader from unpickling a file that someone has sent, since a pickle can call any function that it names."""

import contextlib
import contextvars
import functools
import sys
from collections.abc import Iterator
from typing import Any

from tarn._native import PlanError

# Under a guard, the names that it has refused. Stages on other threads may unpickle what they like meanwhile.
_refused = contextvars.ContextVar[list[str] | None]("refused", default=None)


@contextlib.contextmanager
def refused() -> Iterator[None]:
    """It fails even if the loader has caught the refusal, since a file that has been set is later loaded with no guard."""
    _watch()
    names: list[str] = []
    token = _refused.set(names)
    try:
        yield
    finally:
        _refused.reset(token)
        if names:
            raise _refusal(names[0])


@functools.cache
def _watch() -> None:
    """A hook cannot be taken out again, so only a process that has been sent a file gets one."""
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "pickle.find_class" and (names := _refused.get()) is not None:
        names.append(".".join(map(str, arguments)))
        raise _refusal(names[0])


def _refusal(name: str) -> PlanError:
    return PlanError(
        f"its loader unpickles {name}, and a pickle can run any code. Use a format that cannot, such as ONNX. Or, if "
        "whoever has the admin token may run code on the workers, say job.model(..., trust_senders=True)"
    )
