"""Reads a stage's bytecode, before the job starts, for what no wrapper or audit hook can see.

It follows calls into the job's own functions. It cannot find everything, and `tarn.testing` is there for the rest.
"""

import dis
import functools
import inspect
import os
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator
from datetime import date, datetime
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tarn import _sources
from tarn._ambient import is_replaced, unchecked

USE_STATE = "which a standby would not have; keep it in the stage's state"
CLOCKS = [
    datetime.now,
    datetime.utcnow,
    datetime.today,
    date.today,
    uuid.uuid1,
    # Python has had these since 3.14. They keep their last time in the process.
    *(getattr(uuid, it) for it in ["uuid6", "uuid7"] if hasattr(uuid, it)),
    time.monotonic,
    time.monotonic_ns,
    time.perf_counter,
    time.perf_counter_ns,
    time.process_time,
]
CHANGING_METHODS = {
    "add",
    "append",
    "appendleft",
    "clear",
    "discard",
    "extend",
    "insert",
    "pop",
    "popitem",
    "popleft",
    "remove",
    "setdefault",
    "update",
}
# Those that are safe if they are given a seed. Without one they ask the system, and are refused then.
NUMPY_SEEDED = {"default_rng", "Generator", "RandomState", "SeedSequence", "PCG64", "MT19937", "Philox", "SFC64"}


def mistakes(stage: str, function: Callable[..., Any]) -> Iterator[str]:
    if inspect.isroutine(function) and function in CLOCKS:
        yield f'stage "{stage}" calls {function.__qualname__}, which a replay cannot repeat; use time.time'
    if is_replaced(function):
        yield f'stage "{stage}" was given {function.__name__} before tarn was imported; import tarn first'
    left, seen = [function], set()
    while left:
        found = _plain_function(left.pop())
        if found and found not in seen and _sources.is_own(found.__code__.co_filename):
            seen.add(found)
            for number, mistake in _read(found.__code__, found, left):
                yield f'stage "{stage}" {mistake} ({os.path.basename(found.__code__.co_filename)}, line {number})'


def _plain_function(function: Any) -> FunctionType | None:
    while isinstance(function, functools.partial) or inspect.ismethod(function):
        function = function.func if isinstance(function, functools.partial) else function.__func__
    return function if isinstance(function, FunctionType) else None


def _read(code: CodeType, function: FunctionType, called: list[Any]) -> list[tuple[int, str]]:
    outer = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            outer[name] = cell.cell_contents
        except ValueError:
            outer[name] = None
    found, path, value = [], "", None
    for instruction in dis.get_instructions(code):
        action, name, mistake = instruction.opname, instruction.argval, None
        if action == "LOAD_GLOBAL" or (action == "LOAD_DEREF" and name in outer):
            path, value = name, (function.__globals__ if action == "LOAD_GLOBAL" else outer).get(name)
        elif action in ("LOAD_ATTR", "LOAD_METHOD") and value is not None:
            if isinstance(value, list | dict | set | deque) and name in CHANGING_METHODS:
                mistake = f"changes {path}, {USE_STATE}"
            elif _draws_from_numpy(value, name):
                mistake = f"calls {path}.{name}, which a replay cannot repeat; seed a generator from cx.random"
            # Any other object's attribute may be a property, and run the job's code.
            path, value = f"{path}.{name}", getattr(value, name, None) if isinstance(value, ModuleType | type) else None
        else:
            if action == "STORE_GLOBAL" or (action == "STORE_DEREF" and name in outer):
                mistake = f"assigns to {name}, {USE_STATE}"
            value = None
        if value is unchecked:
            return []
        if inspect.isroutine(value) and value in CLOCKS:
            mistake = f"calls {path}, which a replay cannot repeat; use cx.now() or time.time()"
        called.append(value)
        if mistake:
            found.append((instruction.positions and instruction.positions.lineno or code.co_firstlineno, mistake))
    inner = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return found + [mistake for code in inner for mistake in _read(code, function, called)]


def _draws_from_numpy(owner: Any, name: str) -> bool:
    if isinstance(owner, ModuleType):
        return owner.__name__ == "numpy.random" and name not in NUMPY_SEEDED
    return type(owner).__module__.startswith("numpy.random") or type(owner).__qualname__ == "Random"
