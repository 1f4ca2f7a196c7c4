"""Spells out a named constant as the job's source defines it, which is the same in every process though its value may not be."""

import ast
import datetime
import enum
import functools
import importlib.util
import linecache
import numbers
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

SCOPES = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.ClassDef)
SCALARS = (numbers.Number, str, bytes, enum.Enum, datetime.date, datetime.time, datetime.timedelta)

# Says which values are spelt out. Any other has only its name.
Choice = Callable[[object], bool]


def is_number(value: object) -> bool:
    return type(value) in (int, float)


def is_constant(value: object) -> bool:
    return all(map(is_constant, value)) if isinstance(value, tuple | frozenset) else isinstance(value, SCALARS)


def _of_value(value: object) -> str:
    if isinstance(value, tuple | frozenset):
        return str((list if isinstance(value, tuple) else sorted)(map(_of_value, value)))
    return str(value)


def parsed(file: str) -> ast.Module:
    linecache.checkcache(file)
    return _parse("".join(linecache.getlines(file)))


@functools.lru_cache(maxsize=8)
def _parse(text: str) -> ast.Module:
    return ast.parse(text)


def is_the_jobs(module: str, file: str) -> bool:
    """Whether it is no library's. Those change with their releases."""
    return module.partition(".")[0] not in sys.stdlib_module_names and "-packages/" not in file


def is_in(holder: object, name: str, is_spelt: Choice) -> bool:
    """Whether it is a module or a class of the job's, and has such a value of that name."""
    if not isinstance(holder, ModuleType | type) or not is_spelt(vars(holder).get(name)):
        return False
    module = holder if isinstance(holder, ModuleType) else sys.modules.get(holder.__module__)
    return module is not None and is_the_jobs(module.__name__, getattr(module, "__file__", None) or "")


def of_variable(
    function: FunctionType, source: ast.Lambda | ast.FunctionDef, name: str, value: object, is_spelt: Choice
) -> list[str]:
    """For a constant that a function names."""
    speller, given = _Speller(function.__globals__, set(), is_spelt), source.args
    defaults = [*zip(reversed(given.posonlyargs + given.args), reversed(given.defaults), strict=False)]
    for parameter, default in [*defaults, *zip(given.kwonlyargs, given.kw_defaults, strict=True)]:
        if parameter.arg == name and default:
            return list(speller.expression(default))
    if name not in function.__code__.co_freevars:
        return speller.variable(speller.module, name)
    scopes = (it for it in ast.walk(speller.module) if isinstance(it, SCOPES) and it is not source)
    for scope in reversed([it for it in scopes if it.lineno <= source.lineno <= (it.end_lineno or 0)]):
        if (words := speller.variable(scope, name)) != [name]:
            return words
    # The function that made this one was given it.
    return [_of_value(value)]


def of_attribute(holder: ModuleType | type, name: str, is_spelt: Choice) -> list[str]:
    return _Speller({}, set(), is_spelt).attribute(holder, name)


class _Speller:
    """Within one module, which has these `variables`. What is `under_way` is not spelt out within itself."""

    def __init__(self, variables: dict[str, Any], under_way: set[tuple[str, int, str]], is_spelt: Choice) -> None:
        self._is_spelt = is_spelt
        self._variables, self._under_way, self._file = variables, under_way, variables.get("__file__") or ""
        has_source = self._file.endswith(".py") and is_the_jobs(variables["__name__"], self._file)
        self.module = parsed(self._file) if has_source else _parse("")

    def attribute(self, holder: ModuleType | type, name: str) -> list[str]:
        module = holder if isinstance(holder, ModuleType) else sys.modules.get(holder.__module__)
        other = _Speller(vars(module) if module else {}, self._under_way, self._is_spelt)
        classes = (it for it in ast.walk(other.module) if isinstance(it, ast.ClassDef) and it.name == holder.__name__)
        return other.variable(other.module if holder is module else next(classes, other.module), name)

    def variable(self, scope: ast.AST, name: str) -> list[str]:
        """All that `scope` assigns to it, or else its name."""
        if (key := (self._file, getattr(scope, "lineno", 0), name)) in self._under_way:
            return [name]
        self._under_way.add(key)
        words = list(self._assigned(scope, name))
        self._under_way.remove(key)
        return words or [name]

    def _assigned(self, scope: ast.AST, name: str) -> Iterator[str]:
        for node in ast.iter_child_nodes(scope):
            if isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign) and node.value:
                stored = (it for it in ast.walk(node) if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store))
                if any(it.id == name for it in stored):
                    yield from self.expression(node if isinstance(node, ast.AugAssign) else node.value)
            elif isinstance(node, ast.ImportFrom):
                for alias in (it for it in node.names if name == (it.asname or it.name) or it.name == "*"):
                    path, package = "." * node.level + (node.module or ""), self._variables.get("__package__")
                    module = sys.modules.get(importlib.util.resolve_name(path, package) if package else path)
                    if module and is_in(module, original := name if alias.name == "*" else alias.name, self._is_spelt):
                        yield from self.attribute(module, original)
            elif not isinstance(node, SCOPES):
                yield from self._assigned(node, name)

    def expression(self, node: ast.AST) -> Iterator[str]:
        match node:
            case ast.Constant(constant):
                yield ascii(constant)
            case ast.Name(name):
                yield from self.variable(self.module, name) if self._is_spelt(self._variables.get(name)) else [name]
            case ast.Attribute(ast.Name(name), field) if is_in(self._variables.get(name), field, self._is_spelt):
                yield from self.attribute(self._variables[name], field)
            case _ if not isinstance(node, ast.expr_context):
                yield getattr(node, "attr", type(node).__name__)
                for part in reversed(list(ast.iter_child_nodes(node))):
                    yield from self.expression(part)
