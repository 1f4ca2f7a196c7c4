"""What the result of a window's fold or merge means. That is fixed before the job starts; see `Way` in `timed.rs`."""

import typing
from typing import Any, Literal

from tarn import _hints
from tarn._initial import can_change

Way = Literal["in place", "new value", "any value", "either"]


def way_of(function: Any, initial: object, *, returns: bool, is_merge: bool) -> Way:
    if returns:
        return "any value"
    hint = _hints.result_type(function)
    if not can_change(initial) or (typing.get_origin(hint) or hint) is type(initial) or typing.is_typeddict(hint):
        return "new value"
    # Without `returns` no fold makes a `None` of such a value, so a merge has none to give.
    return "either" if is_merge else "in place"
