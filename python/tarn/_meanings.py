"""What a feature's function takes from a record, in words that an upgrade can compare.

The words are stored, so they must be the same under every version of Python. Bytecode is not, so they have only what
the source itself spells out: attributes, global names, constants and operators, in no order.
"""

import dis
import enum
import functools
import operator
from collections.abc import Iterator
from types import CodeType

from tarn import _hints

NAMES = {"LOAD_ATTR", "LOAD_METHOD", "LOAD_GLOBAL"}
TESTS = {"IS_OP": ("is", "is not"), "CONTAINS_OP": ("in", "not in"), "UNARY_NOT": ("not", "not")}
CONSTANTS = {"LOAD_CONST", "LOAD_SMALL_INT", "RETURN_CONST"}


def of(getter: object) -> str:
    if isinstance(getter, str):
        return getter
    if isinstance(getter, operator.attrgetter | operator.itemgetter):
        return repr(getter)
    if isinstance(getter, functools.partial):
        return " ".join([of(getter.func), *_of_constant((*getter.args, *getter.keywords.values()))])
    if not isinstance(code := getattr(getter, "__code__", None), CodeType):
        return _hints.name_of(getter) or type(getter).__name__
    return "a function of " + " ".join(sorted(set(_of_constant(code))))


def _of_constant(constant: object) -> Iterator[str]:
    if isinstance(constant, tuple | frozenset):
        yield from (word for part in constant for word in _of_constant(part))
    elif type(constant) in (int, float, str, bytes) or isinstance(constant, enum.Enum):
        yield repr(constant)
    elif isinstance(constant, slice):
        yield from _of_constant((constant.start, constant.stop, constant.step))
    elif isinstance(constant, CodeType):
        for it in dis.get_instructions(constant):
            if it.opname in NAMES or it.opname == "COMPARE_OP":
                yield it.argval
            elif it.opname == "BINARY_OP" and it.argrepr != "[]":
                yield it.argrepr
            elif it.opname in TESTS:
                yield TESTS[it.opname][bool(it.arg)]
            elif it.opname == "KW_NAMES":
                yield from _of_constant(constant.co_consts[it.arg or 0])
            elif it.opname in CONSTANTS:
                yield from _of_constant(it.argval)
