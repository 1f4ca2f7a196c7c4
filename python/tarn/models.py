"""Files that stages need, such as a trained model."""

import contextlib
import functools
import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

from tarn import _native, _pickles
from tarn._native import PlanError

T_co = TypeVar("T_co", covariant=True)


class Model(Generic[T_co]):
    """What `Job.model` gives. Only workers load it, as they start."""

    def __init__(self, path: Path, load: Callable[[Path], T_co]) -> None:
        self.path, self._load = path, load

    @functools.cached_property
    def digest(self) -> str:
        """A hash of the file, or of every file in the folder."""
        return self._read_digest()

    @property
    def value(self) -> T_co:
        """What the loader gave. If the model has a name, read this in each call, and do not keep it for a later one."""
        return self._value

    @property
    def version(self) -> str:
        """The first twelve digits of the SHA-256 of the file that `value` was loaded from. The model needs a name."""
        raise PlanError(f'model {self.path} has no versions; give it a name, as in job.model(path, load, name="fraud")')

    @functools.cached_property
    def _value(self) -> T_co:
        digest, value = self.digest, self._load(self.path)
        if digest != self._read_digest():
            raise PlanError(f"model {self.path} changed while it was loaded; start again")
        _refuse_threads(self.path, value)
        return value

    def _read_digest(self) -> str:
        files = sorted(filter(Path.is_file, self.path.rglob("*"))) if self.path.is_dir() else [self.path]
        digest = hashlib.sha256()
        try:
            for path in files:
                with path.open("rb") as file:
                    digest.update(hashlib.file_digest(file, "sha256").digest())
        except OSError as error:
            raise PlanError(f"model {self.path} cannot be read ({error.strerror}); put it on every machine") from None
        return digest.hexdigest()


class NamedModel(Model[T_co]):
    """One that `tarn model set` can replace. The engine knows which version each step uses."""

    def __init__(self, path: Path, load: Callable[[Path], T_co], name: str, trust_senders: bool) -> None:
        def load_and_vet(copy: str | Path, is_candidate: bool) -> T_co:
            with _pickles.refused() if is_candidate and not trust_senders else contextlib.nullcontext():
                value = load(Path(copy))
            _refuse_threads(Path(path.name), value)
            return value

        super().__init__(path, load)
        self._native = _native.Model(name, path, load_and_vet)

    @property
    def value(self) -> T_co:
        value: T_co = self._native.value()
        return value

    @property
    def version(self) -> str:
        return self._native.version()


def _refuse_threads(path: Path, model: Any) -> None:
    """Threads add up their parts in the order in which they finish, so equal calls give different last bits."""
    parameters = model.get_params() if hasattr(model, "get_params") else {}
    for name, value in parameters.items():
        if name.rpartition("__")[2] == "n_jobs" and value not in (None, 1):
            raise PlanError(f"model {path} has {name}={value}, so a replay could give other scores; set it to 1")
    if hasattr(model, "get_session_options") and model.get_session_options().intra_op_num_threads != 1:
        raise PlanError(f"model {path} uses several threads; set intra_op_num_threads to 1 in its SessionOptions")
