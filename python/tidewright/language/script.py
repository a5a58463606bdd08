"""What the names at a file's top level are made from, as far as its text tells."""

import ast
import inspect
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

_Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef


class Script:
    def __init__(self, source: bytes) -> None:
        self._statements = list(_statements_in(ast.parse(source)))
        self.assigned = {name for statement in self._statements for name in _assigned_by(statement)}  # not imported
        self.read = {name for statement in self._statements for name in _read_by(statement)}
        self._sources: dict[str, set[str]] = defaultdict(set)
        for statement in self._statements:
            read = _read_by(statement)
            for name in _assigned_by(statement) | (_changed_by(statement) & self.assigned):
                self._sources[name] |= read

    def behind(self, names: Iterable[str]) -> set[str]:
        """These, and all that they are made from or that their functions use."""
        found, new = set[str](), set(names)
        while new:
            found |= new
            new = {source for name in new for source in self._sources[name]} - found
        return found

    def lines_that_drop(self, functions: Collection[str], method: str) -> Iterator[int]:
        """Those that call one of them with something, and do nothing with the result."""
        for statement in self._statements:
            match statement:
                case ast.Expr(ast.Call(ast.Attribute(attr=name), [_, *_])) if name == method:
                    yield statement.lineno
                case ast.Expr(ast.Call(ast.Name(name), [_, *_])) if name in functions:
                    yield statement.lineno

    def dropped_lists(self, names: Mapping[str, Any]) -> Iterator[tuple[int, list[Any]]]:
        """The lines that only make a list, each with what it names."""
        for statement in self._statements:
            if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.List | ast.Tuple | ast.BinOp):
                yield statement.lineno, _values_in(statement.value, names)


def _values_in(node: ast.expr, names: Mapping[str, Any]) -> list[Any]:
    match node:
        case ast.Name(name):
            return [names.get(name)]
        case ast.Attribute(owner, name):
            return [inspect.getattr_static(each, name, None) for each in _values_in(owner, names)]
        case ast.List(items) | ast.Tuple(items):
            return [value for item in items for value in _values_in(item, names)]
        case ast.BinOp(left, ast.Add(), right):
            return _values_in(left, names) + _values_in(right, names)
    return []


def _statements_in(node: ast.AST) -> Iterator[ast.stmt]:
    """Also those under an `if` and its like, but not those of a definition."""
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.stmt):
            yield child
        if not isinstance(child, _Definition | ast.expr):
            yield from _statements_in(child)


def _nodes_of(statement: ast.AST) -> Iterator[ast.AST]:
    """Without the statements under it."""
    for child in ast.iter_child_nodes(statement):
        if not isinstance(child, ast.stmt):
            yield child
            yield from _nodes_of(child)


def _names(nodes: Iterable[ast.AST], context: type) -> set[str]:
    return {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, context)}


def _assigned_by(statement: ast.stmt) -> set[str]:
    return {statement.name} if isinstance(statement, _Definition) else _names(_nodes_of(statement), ast.Store)


def _changed_by(statement: ast.stmt) -> set[str]:
    """As in steps.append(x), table[key] = x and @physics.seed."""
    changed: list[ast.AST] = list(statement.decorator_list) if isinstance(statement, _Definition) else []
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call):
        changed.append(statement.value.func)
    changed += [node for node in _nodes_of(statement) if isinstance(getattr(node, "ctx", None), ast.Store)]
    owners = (node.value for node in changed if isinstance(node, ast.Attribute | ast.Subscript))
    return _names((node for owner in owners for node in ast.walk(owner)), ast.Load)


def _read_by(statement: ast.stmt) -> set[str]:
    read = _names(_nodes_of(statement), ast.Load)
    if isinstance(statement, _Definition):
        body = [node for inner in statement.body for node in ast.walk(inner)]
        arguments = {node.arg for node in ast.walk(statement) if isinstance(node, ast.arg)}
        inner = {node.name for node in body if isinstance(node, _Definition)}
        own = set() if isinstance(statement, ast.ClassDef) else arguments | inner | _names(body, ast.Store)
        read |= _names(body, ast.Load) - own
        read |= {name for node in body if isinstance(node, ast.Global) for name in node.names}
    return read
