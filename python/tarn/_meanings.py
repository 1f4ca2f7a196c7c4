"""What a feature's function takes from a record, in words that an upgrade can compare.

The words are stored, so they must be the same under every version of Python. Bytecode is not, so they come from the
source: its fields, global names, constants and operators, in no order. A checksum covers their order too, and the
functions that it calls.
"""

import ast
import enum
import functools
import hashlib
import inspect
import operator
import typing
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CodeType, FunctionType, ModuleType, UnionType
from typing import Any

from tarn import _hints, _numbers


def of(getter: Any) -> str:
    if isinstance(getter, str):
        return getter
    if isinstance(getter, tuple | UnionType):
        return " | ".join(sorted(map(of, getter if isinstance(getter, tuple) else typing.get_args(getter))))
    if isinstance(getter, operator.attrgetter | operator.itemgetter):
        return " ".join(map(str, getter.__reduce__()[1]))
    if isinstance(getter, functools.partial):
        return " ".join([of(getter.func), *_of_arguments((*getter.args, *getter.keywords.values()))])
    function = inspect.unwrap(getter)
    if not isinstance(code := getattr(function, "__code__", None), CodeType):
        return _hints.name_of(getter) or type(getter).__name__
    source = _find_source(code)
    words = sorted(set(code.co_names if source is None else _of_function(function, source)))
    # One that only takes a field means the same as that field's name.
    return words[0] if len(words) == 1 else "a function of " + " ".join(words)


def checksums(*getters: Any) -> tuple[str, str] | None:
    """Plans of stored format 28 have only the first, so its words must stay as they are."""
    coarse, fine = checksum(*getters), checksum(*getters, is_fine=True)
    return (coarse, fine) if coarse and fine else None


def checksum(*getters: Any, is_fine: bool = False) -> str | None:
    """Of the code of those that are functions, and of the job's own functions that they name.

    If it `is_fine`, it also covers the role of each part of that code, and the named constants that are not plain numbers.
    """
    seen: list[FunctionType] = []

    def code_of(getter: Any) -> Iterator[str]:
        function = _function_in(getter)
        if function and function not in seen and (source := _find_source(function.__code__)):
            seen.append(function)
            is_helper = function not in map(_function_in, getters)
            yield from _of_function(function, source, code_of_helper, is_helper, is_fine)

    def code_of_helper(value: Any) -> Iterable[str]:
        return code_of(value) if _is_the_jobs(value) else ()

    text = " ".join(word for getter in getters for word in code_of(getter))
    return hashlib.sha256(text.encode()).hexdigest()[:12] if text else None


def _function_in(value: Any) -> FunctionType | None:
    while isinstance(value, functools.partial):
        value = value.func
    function = inspect.unwrap(getattr(value, "__func__", value)) if inspect.isroutine(value) else None
    return function if isinstance(function, FunctionType) else None


def _is_the_jobs(value: Any) -> bool:
    """Whether it is a function of no library's. Those change with their releases."""
    function = _function_in(value)
    return function is not None and _numbers.is_the_jobs(function.__module__ or "", function.__code__.co_filename)


def _of_arguments(argument: object) -> Iterator[str]:
    if isinstance(argument, tuple | frozenset):
        words = [word for part in argument for word in _of_arguments(part)]
        yield from words if isinstance(argument, tuple) else sorted(words)
    elif isinstance(argument, enum.Enum):
        yield argument.name
    elif type(argument) in (bool, int, float, str, bytes):
        yield ascii(argument)


def _find_source(code: CodeType) -> ast.Lambda | ast.FunctionDef | None:
    """Of the functions that start on its line, the innermost whose body has the most of its instructions."""
    starts = [(line, column) for line, _, column, _ in code.co_positions() if line and column is not None]
    found, most = None, 1
    for node in ast.walk(_numbers.parsed(code.co_filename)):
        if not isinstance(node, ast.Lambda | ast.FunctionDef):
            continue
        if [*getattr(node, "decorator_list", ()), node][0].lineno == code.co_firstlineno:
            first, last = _body(node)[0], _body(node)[-1]
            begin, end = (first.lineno, first.col_offset), (last.end_lineno, last.end_col_offset)
            if (count := sum(begin <= start < end for start in starts)) >= most:
                found, most = node, count
    return found


def _body(source: ast.Lambda | ast.FunctionDef) -> list[Any]:
    if isinstance(source, ast.Lambda):
        return [source.body]
    return source.body[ast.get_docstring(source) is not None :] or source.body


def _of_function(
    function: Any,
    source: ast.Lambda | ast.FunctionDef,
    code_of: Callable[[Any], Iterable[str]] | None = None,
    is_helper: bool = False,
    is_fine: bool = False,
) -> Iterator[str]:
    """With `code_of`, which spells out a value that it names, the words also show its structure."""
    names = [it for it in ast.walk(source) if isinstance(it, ast.Name) and not isinstance(it.ctx, ast.Load)]
    own = {it.id for it in names} | {it.arg for it in ast.walk(source) if isinstance(it, ast.arg)}
    values = {name: value for name, value in function.__globals__.items() if name not in own}
    parameters = list(_hints.signature(function).parameters)
    values |= {name: it.default for name, it in _hints.signature(function).parameters.items()}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        own.add(name)
        values[name] = None if cell == CellType() else cell.cell_contents

    is_spelt = _numbers.is_constant if is_fine else _numbers.is_number
    nodes: list[ast.AST | str | None] = list(_body(source))
    variables: dict[str, int] = {}
    while nodes:
        match node := nodes.pop():
            # A number means the same whether or not it has a name. Any other value may be large, or a secret.
            # `inf` has only its name.
            case ast.Name(name) if type(number := values.get(name)) in (int, float) and name not in ("inf", "nan"):
                # A helper's may differ between processes, as a process id in a log line does, so it goes by the source.
                if is_helper:
                    yield from _numbers.of_variable(function, source, name, number, is_spelt)
                else:
                    nodes.append(ast.parse(repr(number)))
            case ast.Name(name) if is_fine and is_spelt(constant := values.get(name)):
                yield from _numbers.of_variable(function, source, name, constant, is_spelt)
            case ast.Attribute(ast.Name(name), field) if code_of and _numbers.is_in(values.get(name), field, is_spelt):
                yield from _numbers.of_attribute(values[name], field, is_spelt)
            case ast.Name(name) if code_of and (code := list(code_of(values.get(name)))):
                yield from ["(", *code, ")"]
            case ast.Name(name) if name not in own:
                yield name
            case ast.Name(name) if code_of:
                yield (
                    f"${parameters.index(name)}"
                    if name in parameters
                    else f"#{variables.setdefault(name, len(variables))}"
                )
            case ast.Attribute(ast.Name(name), field) if code_of and isinstance(values.get(name), ModuleType):
                yield from [name, field, *code_of(vars(values[name]).get(field))]
            case ast.Attribute(owner, field) | ast.Subscript(owner, ast.Constant(str(field))):
                yield field
                nodes.append(owner)
            case ast.keyword(str(keyword), argument):
                yield keyword
                nodes.append(argument)
            case ast.Constant(constant):
                yield ascii(constant)
            case ast.AnnAssign(value=assigned):
                nodes.append(assigned)
            case ast.boolop() | ast.cmpop() | ast.operator() | ast.unaryop():
                yield type(node).__name__
            case ast.AST():
                if code_of and isinstance(node, ast.expr | ast.stmt) and not isinstance(node, ast.Expr | ast.Return):
                    yield type(node).__name__
                has_roles = is_fine and not isinstance(node, ast.Expr | ast.Return | ast.Module)
                nodes.extend(_parts_with_roles(node) if has_roles else ast.iter_child_nodes(node))
            case str(role):
                yield role


def _parts_with_roles(node: ast.AST) -> Iterator[ast.AST | str]:
    """A field that is empty has no words, since a later Python may add one."""
    for role, value in ast.iter_fields(node):
        if parts := [it for it in (value if isinstance(value, list) else [value]) if isinstance(it, ast.AST)]:
            yield "]"
            yield from parts
            yield f"{role}["
