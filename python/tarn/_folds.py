"""What the result of a window's fold or merge means. That is fixed before the job starts; see `Way` in `timed.rs`."""

import inspect
import re
import typing
from types import NoneType
from typing import Annotated, Any, Literal

from tarn import _hints
from tarn._initial import can_change

Way = Literal["in place", "new value", "any value", "either"]

ADMITS_NONE = re.compile(r"\b(None|NoneType|Optional|Any|object)\b")


def way_of(function: Any, initial: object, *, returns: bool, is_merge: bool) -> Way:
    if returns:
        return "any value"
    if not can_change(initial) or not _admits_none(_result_hint(function)):
        return "new value"
    # Without `returns` no fold makes a `None` of such a value, so a merge has none to give.
    return "either" if is_merge else "in place"


def _result_hint(function: Any) -> Any:
    """As it is written, if it names what cannot be found from here."""
    if (hint := _hints.result_type(function)) is not Any:
        return hint
    try:
        hint = _hints.signature(function).return_annotation
    except (TypeError, ValueError):
        return Any
    return Any if hint is inspect.Signature.empty else getattr(hint, "__forward_arg__", hint)


def _admits_none(hint: Any) -> bool:
    if isinstance(hint, str):
        return bool(ADMITS_NONE.search(hint))
    if typing.get_origin(hint) is Annotated:
        return _admits_none(typing.get_args(hint)[0])
    return any(it in (None, NoneType, Any, object) for it in _hints.members(hint))
