"""Compiles expressions and calls, by following them as Python would.

Helper functions are inlined. A branch whose condition the compiler knows is the only one that it looks at.
"""

import ast
import builtins
import contextlib
import enum
import functools
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from types import FunctionType
from typing import Any, NoReturn

import numpy as np

from ..command import BadInput
from . import api, library
from .api import Misuse
from .builder import (
    UNSET,
    Block,
    Chosen,
    Float32,
    Kind,
    Maybe,
    Names,
    Row,
    Unusable,
    Value,
    describe,
    kind_of,
    marks_of,
    own_of,
)
from .arithmetic import Arithmetic, known, name_of, plain, refuse_own, widened
from .calls import mangled, own_signature, passed_on
from .physics import Physics
from .source import Source, source_of

_SYMBOLS: dict[type, str] = {
    **{ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.FloorDiv: "//", ast.Mod: "%", ast.Pow: "**"},
    **{ast.LShift: "<<", ast.RShift: ">>", ast.BitAnd: "&", ast.BitOr: "|", ast.BitXor: "^"},
    **{ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">=", ast.Eq: "==", ast.NotEq: "!="},
}
ONLY_ITS_OWN = "a step may be taken twice, or on any node, so it may change only its particle; add a keyword"
_REMEDIES: dict[type, str] = {
    **dict.fromkeys((ast.Global, ast.Nonlocal), ONLY_ITS_OWN),
    **dict.fromkeys((ast.FunctionDef, ast.Lambda, ast.ClassDef), "define this outside the function"),
    **dict.fromkeys((ast.Import, ast.ImportFrom), "import this outside the function"),
    ast.Try: "nothing can be caught here; test with `if` beforehand",
    ast.Match: "write this with `if` and `elif`",
    ast.NamedExpr: "assign this on a line of its own",
    ast.GeneratorExp: "write this as a list, in square brackets",
    ast.JoinedStr: "text cannot be made here; make it outside the function",
}
_LIBRARIES = {*sys.stdlib_module_names, "numpy", "scipy", "pandas", "xarray"}
_CALLS_MAX = 20


class PhysicsError(BadInput):
    """A physics was refused. The message has the file, the line, carets and the remedy."""


@dataclass(eq=False)
class Frame:
    function: FunctionType
    source: Source
    node: ast.stmt | ast.expr
    end: Block
    loops: list[tuple[Block, Block]] = field(default_factory=list)  # where `break` and `continue` go


@dataclass
class Lazy:
    """Each item is compiled when it is asked for, as Python would work it out."""

    items: Iterator[Any]
    about: int  # how many there may be

    def __iter__(self) -> Iterator[Any]:
        return self.items

    def __len__(self) -> int:
        return self.about


class Expressions:
    def __init__(self) -> None:
        self.b = Arithmetic()
        self.b.where = self.where
        self._frames: list[Frame] = []
        self.sources: dict[str, None] = {}  # of the functions that it has inlined
        self.called: dict[Physics, None] = {}  # as functions
        self.has_a_seed = False  # of the whole physics

    def where(self) -> str:
        return "\n".join(frame.source.point_at(frame.node) for frame in self._frames)

    def refuse(self, text: object) -> NoReturn:
        raise PhysicsError(f"{self.where()}\n{text}".lstrip()) from None

    @contextlib.contextmanager
    def explaining(self) -> Iterator[None]:
        try:
            yield
        except PhysicsError:
            raise
        except (Misuse, TypeError, ValueError, AttributeError, ArithmeticError) as error:
            self.refuse(error)
        except RecursionError:
            self.refuse("this is nested too deeply; break it into several statements, or use a table")

    def visit(self, node: ast.stmt | ast.expr) -> Any:
        frame = self._frames[-1]
        outer, frame.node = frame.node, node
        try:
            with self.explaining():
                rule = getattr(self, f"_{type(node).__name__}", None)
                if not rule:
                    self.refuse(
                        _REMEDIES.get(type(node), "this cannot be compiled; docs/python-physics.md says what can")
                    )
                return widened(rule(node))
        finally:
            frame.node = outer

    def run(self, statements: list[ast.stmt]) -> None:
        for statement in statements:
            self.visit(statement)

    def _in_loop(self) -> bool:
        """If so, what looks like a mistake may only be the first turn's, in a branch that it never takes."""
        return any(block.opening == "loop" for block in self.b.open)

    # Calls

    def call(self, function: Any, arguments: list[Any], keywords: dict[str, Any]) -> Any:
        if type(function).__hash__ is not None and function in library.RULES:
            rule = library.RULES[function]
            try:
                inspect.signature(rule).bind(self.b, *arguments, **keywords)
            except TypeError as error:
                self.refuse(f"`{function.__name__}` cannot be compiled with these arguments: {error}")
            taken = functools.partial(library.argument_for, self.b, function)
            result = rule(self.b, *map(taken, arguments), **{name: taken(x) for name, x in keywords.items()})
            return library.result_of(self.b, function, result)
        module = _home_of(function)
        if module == api.__name__:
            return function(*map(_for_api, arguments), **{name: _for_api(x) for name, x in keywords.items()})
        if isinstance(function, Physics):
            if function.seeds() and not self.has_a_seed:
                self.refuse(
                    f"a call runs the steps of `{function.__name__}`, but not its seed; list it, as in "
                    "tw.physics(first, second), or give the physics that calls it a seed"
                )
            self.called[function] = None
            with contextlib.suppress(TypeError):  # it hands these on by position
                arguments, keywords = list(inspect.signature(function).bind(*arguments, **keywords).args), {}
            for step in function.steps():
                self.call(step, arguments, keywords)
            return None
        if not callable(function):
            self.refuse(f"this is {describe(function)}, and cannot be called")
        if not _is_library(module) or isinstance(function, functools.partial):
            if isinstance(function, FunctionType):
                return self._inline(function, arguments, keywords)
            if passed := passed_on(function):
                inner, first, defaults = passed
                return self.call(inner, [*first, *arguments], defaults | keywords)
        self.refuse(f"`{getattr(function, '__name__', 'this')}` cannot be compiled: {library.remedy_for(function)}")

    def _inline(self, function: FunctionType, arguments: list[Any], keywords: dict[str, Any]) -> Any:
        if len(self._frames) == _CALLS_MAX:
            raise PhysicsError(
                f"{self._frames[-1].source.point_at(self._frames[-1].node)}\nwrite this recursion as a loop"
            )
        if inspect.iscoroutinefunction(function) or inspect.isgeneratorfunction(function):
            self.refuse(f"`{function.__name__}` must be a plain function, with no `yield` or `async`")
        source = source_of(function)
        self.sources[source.text()] = None
        body = source.definition.body
        with self.b.block() as end:
            self._frames.append(frame := Frame(function, source, source.definition, end))
            try:
                with self.explaining():
                    bound = own_signature(function).bind(*arguments, **keywords)
                bound.apply_defaults()
                self.b.names.update({(frame, name): value for name, value in bound.arguments.items()})
                if isinstance(body, list):
                    self.run(body)
                self._set_result(None if isinstance(body, list) else self.visit(body))
            finally:
                self._frames.pop()
        result = self.b.names.pop(frame)
        if isinstance(result, Unusable):
            return Unusable("is not returned alike on every path of its function; return a number from each")
        return result

    def _set_result(self, result: Any) -> None:
        frame = self._frames[-1]
        self.b.names = {key: x for key, x in self.b.names.items() if not (isinstance(key, tuple) and key[0] is frame)}
        self.b.names[frame] = result

    def _Call(self, node: ast.Call) -> Any:
        function = self.visit(node.func)
        if any(function is each for each in library.CONSUMERS) and len(node.args) == 1:
            arguments = [self._items(node.args[0])]
        else:
            arguments = self._spread(node.args)
        keywords: dict[str, Any] = {}
        for keyword in node.keywords:
            value = self.visit(keyword.value)
            more = {keyword.arg: value} if keyword.arg else dict(value)
            for name in sorted(keywords.keys() & more.keys()):
                self.refuse(f"`{name}` is given twice")
            keywords |= more
        return self.call(function, arguments, keywords)

    # Expressions

    def _Constant(self, node: ast.Constant) -> Any:
        return node.value

    def _mangled(self, name: str) -> str:
        return mangled(name, self._frames[-1].function.__code__)

    def _Name(self, node: ast.Name) -> Any:
        frame, name = self._frames[-1], self._mangled(node.id)
        code = frame.function.__code__
        if (frame, name) in self.b.names or name in code.co_varnames + code.co_cellvars:
            value = self.b.names.get((frame, name), Maybe(False, None) if self._in_loop() else UNSET)
            if isinstance(value, Maybe):
                self.b.demand(value.is_set, f"used `{name}` before it had a value")
                value = self.b.names[frame, name] = value.value
            if isinstance(value, Unusable):
                self.refuse(f"`{name}` {value.reason}")
            return value
        if name in code.co_freevars:
            return (frame.function.__closure__ or ())[code.co_freevars.index(name)].cell_contents
        for scope in (frame.function.__globals__, vars(builtins)):
            if name in scope:
                return scope[name]
        self.refuse(f"`{name}` is not defined; define or import it before the physics is used")

    def _Attribute(self, node: ast.Attribute) -> Any:
        owner = self.visit(node.value)
        if isinstance(owner, Value | Row | Unusable | Float32) or node.attr == "_engine":
            self.refuse(f"`.{node.attr}` cannot be compiled here; use a function of math or numpy")
        # Named tuples become plain where paths meet.
        if (type(owner) is tuple or isinstance(owner, Chosen)) and node.attr in ("count", "index"):
            self.refuse(f"`.{node.attr}` of this tuple cannot be compiled; take an element by its place, as in [0]")
        return getattr(owner, self._mangled(node.attr))

    def _spread(self, nodes: list[ast.expr]) -> list[Any]:
        return [x for n in nodes for x in (self._items(n.value) if isinstance(n, ast.Starred) else [self.visit(n)])]

    def _Tuple(self, node: ast.Tuple) -> Any:
        return tuple(self._spread(node.elts))

    def _List(self, node: ast.List) -> Any:
        return self._spread(node.elts)

    def _Dict(self, node: ast.Dict) -> Any:
        result = {}
        for key, value in zip(node.keys, node.values):
            if not isinstance(name := key and self.visit(key), str):
                self.refuse("a dict's keys must be text here")
            result[name] = self.visit(value)
        return result

    def _Slice(self, node: ast.Slice) -> Any:
        bounds = [part and self.visit(part) for part in (node.lower, node.upper, node.step)]
        if not known(bounds):
            self.refuse("a slice must be the same for all particles; take one element at a time")
        return slice(*bounds)

    def _Subscript(self, node: ast.Subscript) -> Any:
        sequence, index = self.visit(node.value), self.visit(node.slice)
        if isinstance(sequence, api.Variable):
            return sequence[index]
        if not isinstance(sequence, tuple | list | range | np.ndarray | Mapping | Row):
            self.refuse(f"this is {describe(sequence)}; only a tuple, a list, a dict or a numpy array takes an index")
        if known(index) and not isinstance(sequence, Row):
            try:
                return sequence[index]
            except LookupError:
                if not self._in_loop():
                    self.refuse(f"there is nothing at [{index!r}]")
                self.b.fail("used an index that is out of range")
        if isinstance(sequence, Mapping):
            self.refuse("a dict's key must be the same for all particles; use a list or an array")
        is_pair = isinstance(index, tuple) and len(index) == 2
        if isinstance(sequence, np.matrix) and sequence.shape[1] > 1 and not is_pair:
            self.refuse("a row of an np.matrix is a matrix too; write table[i, j], or use np.asarray(table)")
        for each in index if isinstance(index, tuple) and isinstance(sequence, np.ndarray | Row) else [index]:
            if kind_of(each) == Kind.BOOL and isinstance(sequence, np.ndarray):
                self.refuse("numpy takes a truth for a mask, and not for an index; write int(...)")
            if isinstance(sequence, np.ndarray):
                self.b.forbid(marks_of(each).is_truth, "used a truth as an index, which numpy takes for a mask")
            sequence = self.b.element(sequence, each)
        return sequence

    def _BinOp(self, node: ast.BinOp) -> Any:
        a, b = self.visit(node.left), self.visit(node.right)
        is_negated = isinstance(node.right, ast.UnaryOp) and isinstance(node.right.op, ast.USub)
        if isinstance(node.op, ast.Pow) and is_negated and not (known(a, b) and kind_of(b) == Kind.INT and b >= 0):
            if kind_of(a) is not None:  # 2 ** -n is hardly ever an integer
                return self.b.operate("**", a, b, as_float=True)
        return self._binary(node.op, a, b)

    def _binary(self, operator: ast.operator, a: Any, b: Any, in_place: bool = False) -> Any:
        if type(operator) not in _SYMBOLS:
            self.refuse("this operator cannot be compiled; write out the sum")
        if in_place:
            refuse_own(a, f"__i{name_of(_SYMBOLS[type(operator)])}__")
        kind = type(a).__bases__[0] if isinstance(a, Chosen) else type(a)
        if isinstance(a, tuple | list) and isinstance(operator, ast.Add) and isinstance(b, kind):
            return a + b  # type: ignore[operator]
        if isinstance(a, tuple | list):
            self.refuse(
                "a list cannot be multiplied or changed here; write a comprehension, as in [x for _ in range(3)]"
            )
        return self.b.operate(_SYMBOLS[type(operator)], a, b)

    def _UnaryOp(self, node: ast.UnaryOp) -> Any:
        x = self.visit(node.operand)
        if isinstance(node.op, ast.Not):
            return self.b.binary("^", self.b.truth(x), True)
        if isinstance(node.op, ast.Invert):
            if known(x) and "__invert__" in own_of(x):
                return ~x
            x = self.b.bare(x, "__invert__")
            if kind_of(x) == Kind.BOOL:
                self.refuse("`~` on a truth means one thing to Python and another to numpy; write `not`")
            return self.b.operate("^", x, self.b.select(self.b.is_numpys_truth(x), True, -1))
        if isinstance(node.op, ast.USub):
            return self.b.minus(x)
        return self.b.operate("*", self.b.bare(x, "__pos__"), 1)

    def _compare(self, operator: ast.cmpop, a: Any, b: Any) -> Any:
        if isinstance(operator, ast.Is | ast.IsNot):
            is_certain = any(x is None or isinstance(x, enum.Enum) and kind_of(x) is None for x in (a, b))
            if not is_certain or isinstance(a, Unusable) or isinstance(b, Unusable):
                self.refuse("`is` can only test for a None that is the same for all particles; write ==")
            return (a is b) == isinstance(operator, ast.Is)
        if isinstance(operator, ast.In | ast.NotIn):
            found: Any = isinstance(operator, ast.NotIn)
            if isinstance(b, Mapping | tuple | list) and not _is_library(_home_of(type(b).__contains__)):
                if not known(a):
                    self.refuse("this has a __contains__ of its own, which cannot be compiled; write out its test")
                return (a in b) != found
            test = functools.partial(self.b.compare, "==") if isinstance(b, np.ndarray | Row) else self.b.matches
            tests = [test(a, x) for x in (b if isinstance(b, Mapping) else library.items_of(self.b, b))]
            return self.b.binary("^", functools.reduce(functools.partial(self.b.binary, "|"), tests, False), found)
        return self.b.mark(self.b.compare(_SYMBOLS[type(operator)], a, b), is_numpys=self.b.any_numpys(a, b))

    def _Compare(self, node: ast.Compare) -> Any:
        left = self.visit(node.left)

        def link(operator: ast.cmpop, right: ast.expr) -> Any:
            nonlocal left
            return self._compare(operator, left, left := self.visit(right))

        return self._short_circuit([functools.partial(link, *pair) for pair in zip(node.ops, node.comparators)], False)

    def _BoolOp(self, node: ast.BoolOp) -> Any:
        terms = [functools.partial(self.visit, value) for value in node.values]
        return self._short_circuit(terms, isinstance(node.op, ast.Or))

    def _short_circuit(self, terms: list[Any], stops_at: bool) -> Any:
        if len(terms) == 1:
            return terms[0]()
        with self.b.block() as end:
            for term in terms[:-1]:
                self.b.names[end] = term()
                self.b.leave(end, self.b.truth(self.b.names[end]), when=stops_at)
            self.b.names[end] = terms[-1]()
        return self.b.names.pop(end)

    def _leave_unless(self, block: Block, test: ast.expr) -> None:
        if isinstance(test, ast.BoolOp) and isinstance(test.op, ast.And):
            for term in test.values:
                self._leave_unless(block, term)
        else:
            self.b.leave(block, self.b.truth(self.visit(test)), when=False)

    def _branch(self, test: ast.expr, then: Callable[[], Any], otherwise: Callable[[], Any]) -> Any:
        with self.b.block() as end:
            with self.b.block() as skip:
                self._leave_unless(skip, test)
                self.b.names[end] = then()
                self.b.leave(end)
            self.b.names[end] = otherwise()
        return self.b.names.pop(end)

    def _IfExp(self, node: ast.IfExp) -> Any:
        return self._branch(node.test, lambda: self.visit(node.body), lambda: self.visit(node.orelse))

    def _ListComp(self, node: ast.ListComp) -> list[Any]:
        return list(self._generator(node))

    def _generator(self, node: ast.ListComp | ast.GeneratorExp) -> Lazy:
        def results(items: Iterable[Any], clause: ast.comprehension, *inner: ast.comprehension) -> Iterator[Any]:
            for item in items:
                self._store(clause.target, item)
                if all(map(passes, clause.ifs)):
                    yield from results(self._iterable(inner[0].iter), *inner) if inner else [self.visit(node.elt)]

        def passes(test: ast.expr) -> bool:
            if not known(truth := self.b.truth(self.visit(test))):
                self.refuse("a list's length must be the same for all particles; write `x if test else 0`")
            return bool(truth)

        def swap(others: Names) -> Names:
            """Its own variables are apart from the function's."""
            taken: Names = {key: x for key, x in self.b.names.items() if key in own}
            self.b.names = {key: x for key, x in self.b.names.items() if key not in own} | others
            return taken

        def resumed() -> Iterator[Any]:
            kept: Names = {}
            for first in outermost:  # which may be a generator too, and sees the function's variables
                hidden = swap(kept)
                for item in results([first], *node.generators):
                    kept = swap(hidden)
                    yield item
                    hidden = swap(kept)
                kept = swap(hidden)

        targets = [n for clause in node.generators for n in ast.walk(clause.target) if isinstance(n, ast.Name)]
        own = {(self._frames[-1], self._mangled(target.id)) for target in targets}
        outermost = self._iterable(node.generators[0].iter)
        return Lazy(resumed(), len(outermost))

    def _iterable(self, node: ast.expr) -> list[Any] | Lazy:
        """Iterators can be used only once, so they are known only here, where they are used at once."""
        if isinstance(node, ast.GeneratorExp):
            return self._generator(node)
        if isinstance(node, ast.Call) and (function := self._builtin(node)) in (zip, enumerate, reversed):
            first, *rest = node.args
            items = self._items(first) if function is reversed else self._iterable(first)
            others = [self._iterable(n) if function is zip else self.visit(n) for n in rest]
            keywords = {str(keyword.arg): self.visit(keyword.value) for keyword in node.keywords}
            length = min(map(len, [items, *others])) if function is zip else len(items)
            return Lazy(function(items, *others, **keywords), length)
        return library.items_of(self.b, self.visit(node))

    def _items(self, node: ast.expr) -> list[Any]:
        return list(self._iterable(node))

    def _builtin(self, node: ast.Call) -> Any:
        return self.visit(node.func) if isinstance(node.func, ast.Name) else None

    def _store(self, target: ast.expr, value: Any) -> None:
        if isinstance(target, ast.Name):
            self.b.names[self._frames[-1], self._mangled(target.id)] = value
        elif isinstance(target, ast.Tuple | ast.List):
            items = library.items_of(self.b, value)
            if len(items) != len(target.elts):
                self.refuse(f"there are {len(items)} values here, for {len(target.elts)} names")
            for each, item in zip(target.elts, items):
                self._store(each, item)
        elif isinstance(target, ast.Attribute) and isinstance(owner := self.visit(target.value), api.Particle):
            setattr(owner, self._mangled(target.attr), value)
        elif isinstance(target, ast.Starred):
            self.refuse("give each value a name of its own")
        else:
            self.refuse(f"lists, arrays and objects cannot be changed here: {ONLY_ITS_OWN}, or use a variable")


def _for_api(x: Any) -> Any:
    return x if own_of(x) else plain(x)


def _home_of(function: Any) -> str:
    """The module of its code. functools.wraps gives a wrapper the `__module__` of what it wraps."""
    function = function.__func__ if inspect.ismethod(function) else function
    if isinstance(function, FunctionType):
        return str(function.__globals__.get("__name__", ""))
    return type(function).__module__


def _is_library(module: str) -> bool:
    return module.partition(".")[0] in _LIBRARIES
