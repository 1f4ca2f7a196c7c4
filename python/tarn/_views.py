"""Arrays that share memory within one record or state, as a slice does with its array, come back sharing it.

Each is still stored whole, so that savepoints can show it. One more part says where it lies in a *block* of memory. Arrays
that have no byte in common, such as the columns of a matrix, get no such part. See `Buffers` in `codec/buffers.rs`.
"""

from typing import Any, NamedTuple

import numpy

# Whether two arrays overlap can take exponential time to decide. Those that are left in doubt get a block, which is right
# in either case.
WORK_MAX: Any = 10_000


class Place(NamedTuple):
    block: int
    block_bytes: int
    is_in_bytearray: bool
    offset: int
    strides: tuple[int, ...]
    is_writable: bool


class _Span:
    """The addresses from the first byte of an array or a `bytearray` to its last."""

    def __init__(self, number: int, holder: Any) -> None:
        self.number, self.holder, self.block = number, holder, [self]
        self.array = array = numpy.frombuffer(holder, "u1") if type(holder) is bytearray else holder
        self.address: int = array.__array_interface__["data"][0]
        reaches = [stride * (length - 1) for length, stride in zip(array.shape, array.strides, strict=True)]
        self.start: int = self.address + sum(it for it in reaches if it < 0)
        self.end: int = self.address + sum(it for it in reaches if it > 0) + array.itemsize

    def may_overlap_itself(self) -> bool:
        """As one that `as_strided` has made may."""
        reach = self.array.itemsize
        for stride, length in sorted(zip(map(abs, self.array.strides), self.array.shape, strict=True)):
            if length > 1 and stride < reach:
                return True
            reach += stride * (length - 1)
        return False


def places(holders: list[Any]) -> dict[int, tuple[Any, ...]]:
    """By its `id`, the place of each of a value's arrays and `bytearray`s that needs one. No address shows in it."""
    filled = {id(it): it for it in holders if (len(it) if type(it) is bytearray else it.size)}
    spans = sorted((_Span(*it) for it in enumerate(filled.values())), key=lambda it: it.start)
    reaching: list[_Span] = []
    for span in spans:
        reaching = [it for it in reaching if it.end > span.start]
        for other in reaching:
            if other.block is not span.block and numpy.may_share_memory(other.array, span.array, max_work=WORK_MAX):
                other.block += span.block
                for member in span.block:
                    member.block = other.block
        reaching.append(span)
    found: dict[int, tuple[Any, ...]] = {}
    for span in spans:
        # No block keeps its arrays alive until the next collection of garbage.
        block, span.block = span.block, []
        is_shared = block[0] is span and (len(block) > 1 or span.may_overlap_itself())
        if is_shared and any(it.array.flags.writeable for it in block):
            found |= _places_in(sorted(block, key=lambda it: it.number))
    return found


def _places_in(block: list[_Span]) -> dict[int, tuple[Any, ...]]:
    start, end = min(it.start for it in block), max(it.end for it in block)
    is_in_bytearray = any(type(it.holder) is bytearray for it in block)
    if not is_in_bytearray:
        widest = max(block, key=lambda it: it.array.dtype.alignment)
        start -= (start - widest.address) % widest.array.dtype.alignment
    whole = block[0].number, end - start, is_in_bytearray
    return {id(it.holder): (*whole, it.address - start, it.array.strides, it.array.flags.writeable) for it in block}


class Memory:
    """The blocks of one value that is being decoded."""

    def __init__(self) -> None:
        self._blocks: dict[int, Any] = {}
        self._placed: list[tuple[Any, Any]] = []

    def place(self, copy: Any, parts: tuple[Any, ...]) -> Any:
        """Gives what is to stand for an array or a `bytearray` that has been decoded by itself."""
        place = Place(*parts)
        if place.block not in self._blocks:
            size = place.block_bytes
            self._blocks[place.block] = bytearray(size) if place.is_in_bytearray else numpy.zeros(size, "u1")
        block, is_array = self._blocks[place.block], type(copy) is not bytearray
        copy = copy if is_array else numpy.frombuffer(copy, "u1")
        # Only `frombuffer` keeps a `bytearray` from being resized under its arrays.
        view = numpy.ndarray(copy.shape, copy.dtype, numpy.frombuffer(block, "u1"), place.offset, place.strides)
        view[...] = copy
        view.flags.writeable = place.is_writable
        self._placed.append((view, copy))
        return view if is_array else block

    def check(self) -> None:
        if any(view.tobytes() != copy.tobytes() for view, copy in self._placed):
            raise BufferError(
                "arrays that share memory are stored with different values there; if a savepoint was mended, change "
                "them all alike"
            )
