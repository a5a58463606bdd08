"""What the names at a file's top level are made from, as far as its text tells."""

import ast
import inspect
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

_Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef
_START_JOBS = ("trace", "debug", "submit", "reference", "reference_grid")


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

    def follow_calls(self, lists: Collection[str], but_for: Collection[str]) -> None:
        """A call may fill any of these that it reaches from all else that it reaches, unless that is `but_for`."""
        calls = [each for each in self._statements if any(isinstance(node, ast.Call) for node in _nodes_of(each))]
        for reached in [self.behind(_read_by(each)) for each in calls]:
            if reached.isdisjoint(but_for):
                for name in reached.intersection(lists):
                    self._sources[name] |= reached

    def passes_on(self, name: str, functions: Collection[str]) -> bool:
        """Whether what defines it calls one of these with its own arguments for the particle and the field."""
        nodes = [node for each in self._statements if name in _assigned_by(each) for node in ast.walk(each)]
        arguments = {node.arg for node in nodes if isinstance(node, ast.arg)}
        own = arguments | _names(nodes, ast.Store) | {node.name for node in nodes if isinstance(node, _Definition)}
        callees = (set(functions) - own) | _given_by_default(nodes, functions)
        for node in nodes:
            match node:
                case ast.Call(ast.Name(called), [_, *_] as given) if called in callees:
                    if all(ast.unparse(each).lstrip("*") in arguments for each in given[:2]):
                        return True
        return False

    def may_step_with(self, name: str, arguments: list[str], functions: Collection[str]) -> bool:
        """Whether it reaches one of these in any way, reads all these arguments of its own, and starts no job."""
        reached = self.behind([name])
        if reached.isdisjoint(functions):
            return False
        reached -= self.behind(functions)
        nodes = [node for each in self._statements if reached & _assigned_by(each) for node in ast.walk(each)]
        called = {ast.unparse(node.func).rpartition(".")[2] for node in nodes if isinstance(node, ast.Call)}
        return _names(nodes, ast.Load).issuperset(arguments) and called.isdisjoint(_START_JOBS)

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


def is_a_formula(function: ast.FunctionDef | ast.Lambda, takes_a_particle: bool) -> bool:
    """It gives a value, and neither sets an attribute nor hands its particle to what may be a step."""
    nodes = list(ast.walk(function))
    results = [node.value for node in nodes if isinstance(node, ast.Return) and node.value]
    if isinstance(function, ast.FunctionDef) and all(ast.unparse(result) == "None" for result in results):
        return False
    for node in nodes:
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Call(ast.Attribute(attr="stop")):
                return False
            case ast.Call(args=[ast.Name("p" | "particle"), _, _, *_]) if takes_a_particle:
                return False
    return True


def _given_by_default(nodes: list[ast.AST], functions: Collection[str]) -> set[str]:
    """The arguments whose defaults name one of these, and the variables of loops over them."""
    found = set[str]()
    for node in nodes:
        if isinstance(node, ast.arguments):
            every = [*node.posonlyargs, *node.args, *node.kwonlyargs]
            for argument, default in zip(every[::-1], [*node.defaults, *node.kw_defaults][::-1]):
                if default and _names(ast.walk(default), ast.Load).intersection(functions):
                    found.add(argument.arg)
    loops = [node for node in nodes if isinstance(node, ast.For) and ast.unparse(node.iter) in found]
    return found | _names((loop.target for loop in loops), ast.Store)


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
