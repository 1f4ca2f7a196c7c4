"""Finds the functions that only read fields of their record. The engine need not make those a copy of it."""

import builtins
import dis
import operator
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

# With these, code can reach its arguments by other means than their names.
REFLECTION = {"_getframe", "breakpoint", "currentframe", "eval", "exec", "locals", "stack", "super", "vars"}
# And with these, those of any frame that it has found.
REFLECTION |= {"f_locals", "getargvalues"}
FIELD = "_tarn_field"


class Step(NamedTuple):
    """From an object to one of its parts."""

    name: Any
    is_attribute: bool
    is_item: bool


Path = list[Step]


def mark(getter: Callable[..., Any], field: str) -> Callable[..., Any]:
    """Vouches for a function that gives an attribute of its argument, or a dictionary's item."""
    setattr(getter, FIELD, sys.intern(str(field)))
    return getter


def paths_of(function: Any) -> list[Path] | None:
    """Every use that a function makes of its first argument starts by following one of these. `None` if that is not known."""
    if type(function) is operator.attrgetter:
        names: Any = function.__reduce__()[1]
        return [[Step(sys.intern(part), True, False) for part in name.split(".")] for name in names]
    if type(function) is not FunctionType:
        return None
    if FIELD in vars(function):
        return [[Step(getattr(function, FIELD), True, True)]]
    code = function.__code__
    if code.co_argcount == 0 or code.co_varnames[0] in code.co_cellvars or not REFLECTION.isdisjoint(code.co_names):
        return None
    record, paths = code.co_varnames[0], []
    instructions = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    if _may_call_own_code(function, instructions):
        return None
    for index, it in enumerate(instructions):
        if "FAST" not in it.opname:
            continue
        # From Python 3.13 on, one instruction may load or store two variables.
        *earlier, last = it.argval if isinstance(it.argval, tuple) else [it.argval]
        if record in earlier:
            return None
        if last == record:
            path = _path_at(instructions[index + 1 :])
            if not (path and it.opname.endswith(("LOAD_FAST", "LOAD_FAST_BORROW"))):
                return None
            paths.append(path)
    return paths


def _may_call_own_code(function: FunctionType, instructions: list[dis.Instruction]) -> bool:
    """Whether it calls anything, and can name more than builtins and plain values. A callee could look into its frame."""
    code, known = function.__code__, {**vars(builtins), **function.__globals__}

    def is_plain(value: object) -> bool:
        return type(value) in (bool, int, float, str, bytes)

    def is_harmless(it: dis.Instruction) -> bool:
        if it.opname == "LOAD_GLOBAL":
            return it.argval in known and (it.argval not in function.__globals__ or is_plain(known[it.argval]))
        return it.opname not in ("IMPORT_NAME", "MAKE_FUNCTION")

    has_others = bool(code.co_freevars) or code.co_argcount + code.co_kwonlyargcount > 1
    return any(it.opname.startswith("CALL") for it in instructions) and (
        has_others or not all(map(is_harmless, instructions))
    )


def _path_at(instructions: list[dis.Instruction]) -> Path:
    match instructions:
        case [first, *rest] if first.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            return [Step(first.argval, True, False), *_path_at(rest)]
        case [first, second, *rest] if first.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and _is_subscript(second):
            return [Step(first.argval, False, True), *_path_at(rest)] if type(first.argval) in (str, int) else []
    return []


def _is_subscript(it: dis.Instruction) -> bool:
    return it.opname == "BINARY_SUBSCR" or (it.opname, it.argrepr) == ("BINARY_OP", "[]")
