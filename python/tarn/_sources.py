"""Tells the job's own code from that of Python and of installed libraries."""

import contextlib
import functools
import re
import sys
from collections.abc import Iterable
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import FunctionType, ModuleType

from tarn._kept import LIBRARY_FOLDERS

_PACKAGE = Path(__file__).resolve().parent
_IMPORT = re.compile(r"(?:^|[:;])[ \t]*(?:from[ \t]+(\w[\w.]*)[ \t]+import\b|import[ \t]+([\w., \t]+))", re.MULTILINE)

_texts: dict[str, bytes] = {}
# The files and folders of the job's packages, which may have been installed among the libraries.
_claimed: set[Path] = set()


@functools.cache
def is_tarn(file: str) -> bool:
    return Path(file).resolve().is_relative_to(_PACKAGE)


@functools.cache
def is_own(file: str) -> bool:
    path = Path(file).resolve()
    is_library = any(map(path.is_relative_to, LIBRARY_FOLDERS)) and not any(map(path.is_relative_to, _claimed))
    return file.endswith((".py", ".pyc", ".so")) and not (is_tarn(file) or is_library)


def packages_of(names: Iterable[str]) -> set[str]:
    """The top-level packages of these modules, but for Python's and Tarn's."""
    specs = (getattr(sys.modules.get(name), "__spec__", None) for name in names)
    return {spec.name.partition(".")[0] for spec in specs if spec} - sys.stdlib_module_names - {"tarn"}


def claim(names: Iterable[str]) -> None:
    """Counts the packages of these modules as the job's own, wherever they are."""
    for package in packages_of(names):
        variables = vars(sys.modules.get(package, sys.modules["__main__"]))
        _claimed.update(Path(it).resolve() for it in variables.get("__path__", [variables.get("__file__")]) if it)
    is_own.cache_clear()


def modules() -> dict[str, ModuleType]:
    """By file, those that have been imported."""
    imported = (module for module in list(sys.modules.values()) if isinstance(module, ModuleType))
    return {file: module for module in imported if (file := vars(module).get("__file__"))}


def own_modules() -> dict[str, ModuleType]:
    """The script counts, wherever it is."""
    return {file: module for file, module in modules().items() if is_own(file) or module.__name__ == "__main__"}


def caller() -> str:
    """The module whose code has called into Tarn."""
    frame = sys._getframe()
    while frame.f_back and is_tarn(frame.f_code.co_filename):
        frame = frame.f_back
    return str(frame.f_globals.get("__name__"))


def script_name() -> str:
    """The name under which the script could be imported."""
    return Path(getattr(sys.modules["__main__"], "__file__", "")).stem


def script_text() -> bytes:
    script = sys.modules["__main__"]
    return read(getattr(script, "__file__", ""), script)


def reachable(names: Iterable[str]) -> set[str]:
    """These modules, the job's own that they import, and the modules of the classes that any of those import."""
    own = {module.__name__: module for module in own_modules().values()}
    found, left = set(), list(names)
    while left:
        if (name := left.pop()) not in found:
            found.add(name)
            for value in list(vars(own[name]).values()) if name in own else ():
                if issubclass(type(value), ModuleType):
                    left += [it for it in [vars(value).get("__name__")] if it in own]
                elif issubclass(type(value), type | FunctionType):
                    left.append(str(value.__module__))
    return found


def used_packages() -> set[str]:
    """The top-level packages that the job's own modules import, but for Tarn, in lower case."""
    # A module's variables do not show where a constant or a wrapped function came from, nor an import within a function.
    statements = (it for text in remember().values() for it in _IMPORT.findall(text.decode(errors="replace")))
    names = (name for source, listed in statements for name in (source or listed).split(","))
    return {re.split(r"[.\s]", name.strip())[0].lower() for name in names} - {"tarn"}


def remember() -> dict[str, bytes]:
    """Reads the job's files once. A traceback may be output, so it must not change when a deployment replaces them."""
    new = ((file, module) for file, module in own_modules().items() if file not in _texts and not file.endswith(".so"))
    _texts.update({file: read(file, module) for file, module in new})
    return _texts


def read(file: str, module: ModuleType) -> bytes:
    """Gives nothing for a module that only claims to have a file."""
    loader = vars(module).get("__loader__", module)
    with contextlib.suppress(OSError):
        # The loader may have a copy that `tarn run` has kept.
        return loader.get_data(file) if isinstance(loader, SourceFileLoader) else Path(file).read_bytes()
    # It may be in a zip file.
    with contextlib.suppress(OSError, AttributeError):
        return bytes(loader.get_data(file))
    return b""


def line(file: str, number: int) -> str:
    return b"".join(_texts.get(file, b"").splitlines()[number - 1 : number]).decode(errors="replace").strip()
