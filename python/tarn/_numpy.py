"""NumPy's values as Python's."""

from typing import Any


def is_numpy(value: object) -> bool:
    return type(value).__module__ == "numpy"


def is_scalar(value: object) -> bool:
    return is_numpy(value) and type(value).__name__ != "ndarray"


def to_python(value: Any) -> Any:
    """By itself NumPy gives a bare count for a time that Python's classes may not hold, such as any in nanoseconds."""
    return value.astype(_held(value), copy=False).tolist() if value.dtype.kind in "mMV" else value.tolist()


def _held(value: Any) -> Any:
    """A `dtype` for the same values, all of whose times become Python's."""
    dtype = value.dtype
    if dtype.names:
        return [(name, _held(value[name]), dtype[name].shape) for name in dtype.names]
    if dtype.kind not in "mM" or not _has_counts(value):
        return dtype
    # Months and years have no fixed length.
    if dtype.str.endswith(("ns]", "ps]", "fs]", "as]")):
        held = value.astype(f"{dtype.kind}8[us]")
        if held.astype(dtype).tolist() == value.tolist() and not _has_counts(held):
            return held.dtype
    raise ValueError(f"Python's times cannot hold {value!r:.100}; convert it, as with astype('{dtype.kind}8[us]')")


def _has_counts(times: Any) -> bool:
    return any(isinstance(it, int) for it in times.reshape(-1).tolist())
