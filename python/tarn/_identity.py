"""All that could make one process compute something else than another. Processes that differ in it refuse each other."""

import hashlib
import os
import platform
import re
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from tarn import _native, _sources
from tarn.models import Model

# NumPy, BLAS and the C library choose their code by these, and the last bits of their results differ with it.
NUMERIC_FEATURES = re.compile(r"avx.*|fma.*|f16c|amx.*|sse4.*|ssse3|asimd.*|sve.*|bf16|i8mm")
NUMERIC_VARIABLES = ("NPY_DISABLE_CPU_FEATURES", "NPY_ENABLE_CPU_FEATURES", "OPENBLAS_CORETYPE", "MKL_CBWR")
INSTALLERS = ("pip", "setuptools", "wheel", "uv")


def identity(models: Iterable[Model[object]], function_modules: Iterable[str]) -> dict[str, str]:
    """By the words with which a refusal names each part."""
    parts = _surroundings()
    texts = _sources.remember()
    for file, module in _sources.own_modules().items():
        digest = hashlib.sha256(texts[file] if file in texts else _sources.read(file, module)).hexdigest()
        if module.__name__ == "__main__":
            # The name is in the ids of the script's classes, and so in what a replay must repeat.
            parts["its script"] = f"{_sources.script_name()} {digest}"
        else:
            parts[f"module {module.__name__}"] = digest
    # A package that has a stage's function may be installed again with other code and the same version.
    libraries = [(file, module) for file, module in sorted(_sources.modules().items()) if file not in texts]
    for package in _sources.packages_of(function_modules):
        files = (it for it in libraries if it[0].endswith(".py") and it[1].__name__.partition(".")[0] == package)
        parts[f"package {package}"] = _digest(_sources.read(*it) for it in files)
    parts |= {f"library {name}": version for name, version in _libraries().items()}
    return parts | {f"model {number} ({model.path.name})": model.digest for number, model in enumerate(models, 1)}


def own_code(parts: Mapping[str, str]) -> int:
    """A digest of those `parts` of an identity that the job's author has chosen. Only they can change its keys' types."""
    foreign = {f"library {name}" for name in _libraries().keys() - _sources.used_packages()} | _surroundings().keys()
    own = sorted(it for it in parts.items() if it[0] not in foreign)
    return int.from_bytes(hashlib.sha256(repr(own).encode()).digest()[:4])


def _surroundings() -> dict[str, str]:
    return {
        "its Python": f"{sys.version} {sys.flags.optimize} {platform.libc_ver()}",
        "its hash seed": os.environ.get("PYTHONHASHSEED", ""),
        "its processor's features": processor(),
        "its build of Tarn": _digest(
            map(Path.read_bytes, [Path(_native.__file__), *sorted(Path(__file__).parent.glob("*.py"))])
        ),
    }


def processor() -> str:
    found = re.search(r"^(?:flags|Features)\s*:(.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    features = sorted(filter(NUMERIC_FEATURES.fullmatch, found[1].split() if found else ()))
    return repr((platform.machine(), features, [os.environ.get(name) for name in NUMERIC_VARIABLES]))


def _libraries() -> dict[str, str]:
    """All that are installed, since a model's loader or a stage may import one at any time."""
    versions: dict[str, str] = {}
    for folder in sys.path:
        for path in sorted(Path(folder).glob("*.dist-info")):
            name, _, version = path.stem.lower().partition("-")
            versions.setdefault(name, version)
    return {name: version for name, version in versions.items() if name not in INSTALLERS}


def _digest(texts: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(hashlib.sha256(text).digest() for text in texts)).hexdigest()
