"""Tells the job's own code from that of Python and of installed libraries."""

import contextlib
import functools
import site
import sys
import sysconfig
from pathlib import Path
from types import ModuleType

_LIBRARY_FOLDERS = [
    Path(folder).resolve()
    for folder in (
        *(sysconfig.get_path(name) for name in ("purelib", "platlib", "stdlib", "platstdlib")),
        *site.getsitepackages(),
        site.getusersitepackages(),
    )
]
_PACKAGE = Path(__file__).resolve().parent

_texts: dict[str, bytes] = {}


@functools.cache
def is_tarn(file: str) -> bool:
    return Path(file).resolve().is_relative_to(_PACKAGE)


@functools.cache
def is_own(file: str) -> bool:
    path = Path(file).resolve()
    return file.endswith(".py") and not (is_tarn(file) or any(map(path.is_relative_to, _LIBRARY_FOLDERS)))


def own_modules() -> dict[str, ModuleType]:
    """By file, those that have been imported. The script counts, wherever it is."""
    files = (
        (vars(module).get("__file__"), module)
        for module in list(sys.modules.values())
        if isinstance(module, ModuleType)
    )
    return {file: module for file, module in files if file and (is_own(file) or module.__name__ == "__main__")}


def remember() -> dict[str, bytes]:
    """Reads the job's files once. A traceback may be output, so it must not change when a deployment replaces them."""
    for file in own_modules().keys() - _texts.keys():
        with contextlib.suppress(OSError):
            _texts[file] = Path(file).read_bytes()
    return _texts


def line(file: str, number: int) -> str:
    return b"".join(_texts.get(file, b"").splitlines()[number - 1 : number]).decode(errors="replace").strip()
