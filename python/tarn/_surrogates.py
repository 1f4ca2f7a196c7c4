"""JSON with half of a character, as JavaScript leaves it when it cuts text within an emoji.

msgspec refuses that even in a field that it skips. It is refused here only if it would get into the record, as in Rust.
"""

import re
from collections.abc import Callable
from typing import Any

import msgspec

# Its group has an escape that is half of a surrogate pair, and alone.
ESCAPES = re.compile(rb"\\\\|\\u[dD][89abAB]..\\u[dD][c-fC-F]..|(\\u[dD][89a-fA-F][0-9a-fA-F]{2})")
# Two characters that Unicode keeps for programs' own use. They are as long as an escape, so errors keep their places.
STAND_IN = "\ufdd0\ufdef".encode()


def decode_again(decode: Callable[[bytes], Any], payload: bytes, error: msgspec.DecodeError) -> Any:
    """For a payload on which `decode` has raised `error`."""
    mended = ESCAPES.sub(lambda escape: STAND_IN if escape[1] else escape[0], payload)
    if mended == payload:
        raise error
    record = decode(mended)
    if STAND_IN in msgspec.json.encode(record, enc_hook=str):
        raise msgspec.DecodeError("JSON has text with half of a surrogate pair; cut text only between characters")
    return record
