"""Builds a routine: instructions in nested blocks, and variables where paths meet.

What the compiler knows is a plain Python object, and what only the node will know is a Value. Tuples, lists
and dicts may hold both. `Builder.names` says what each name means on the path that is being compiled.
The key of a function's variable is a tuple.
"""

import contextlib
import enum
import functools
import math
import struct
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from types import FunctionType
from typing import Any, NamedTuple, NoReturn

import numpy as np

from .api import Misuse
from .subclasses import Methods, methods_of, value_of

INSTRUCTIONS_MAX = 50_000  # as in src/physics/program/program.hpp


class Kind(enum.IntEnum):
    """Each can stand in for those before it. A bool is held as the int 0 or 1."""

    BOOL = 0
    INT = 1
    FLOAT = 2


class Marks(NamedTuple):
    """What a number is in Python, which its Kind does not tell. Each is a bool, or a Value if particles differ.

    They are worked out by pure instructions, so those that nothing asks for cost nothing.
    """

    is_int: Any = False  # a truth is one too. Held as a float, it is never -0.0
    is_rounded: Any = False  # an integer that may lack digits as a float, unless it is below 2 ** 53
    is_truth: Any = False
    is_numpys: Any = False
    is_complex: Any = False  # held as NaN. To use it fails the job


@dataclass(eq=False)
class Value:
    kind: Kind
    block: "Block"
    factors: "tuple[Value, Value] | None" = None  # if it is a product
    part_of: "Value | None" = None  # if it is a variable that an outer one has absorbed
    own: Methods = frozenset()  # what the class of some number that it stands for has of its own
    marks: Marks = Marks()  # as far as its kind leaves them open
    reach: float = math.inf  # no integer that it stands for is larger, so small ones need no checks
    alias_of: "Value | None" = None  # what instructions know it as, if it has marks or methods
    starts_unset: bool = False  # it is a variable that every path assigns to

    def itself(self) -> "Value":
        other = self.alias_of or self.part_of
        return other.itself() if other else self


@dataclass(eq=False)
class Instruction:
    operation: str
    results: list[Value]
    arguments: list[Value]
    literal: int = 0
    text: str = ""
    where: str = ""  # if it can fail
    pure: bool = False  # it may be left out when its results are not used
    target: "Block | None" = None


Names = dict[Hashable, Any]


@dataclass
class Exit:
    names: Names
    site: "Block"  # where its assignments go
    within: "Block"
    number: int
    conditional: bool
    in_loop: bool  # one that lies inside the block that is left


@dataclass(eq=False)
class Block:
    opening: str = ""  # "block" or "loop"; or else this is only a place for code that is added later
    code: "list[Instruction | Block]" = field(default_factory=list)
    exits: list[Exit] = field(default_factory=list)
    where: str = ""
    part_of: "Block | None" = None  # once it has proved needless

    def scope(self) -> "Block":
        return self.part_of.scope() if self.part_of else self


@dataclass(frozen=True)
class Unusable:
    """What a name means where paths meet and disagree. It is a mistake only if it is used."""

    reason: str


UNSET = Unusable("has no value yet; set it first")
MIXED = Unusable("is of different types or lengths on different paths; make it a number, or a tuple of one length")


@dataclass(frozen=True, eq=False)
class Maybe:
    """What a name means if only some paths have set it."""

    is_set: Any
    value: Any


class Unreachable(Exception):
    """No particle gets past this point."""


@dataclass(frozen=True, eq=False)
class Row:
    """A part of a table, at an index that differs between particles."""

    table: int
    kind: Kind
    offset: Any
    shape: tuple[int, ...]
    marks: Marks  # each is a bool, or the number of a table that has it for every entry


@dataclass(frozen=True, eq=False)
class Float32:
    """np.float32(x). It can only be recorded."""

    number: Any


def kind_of(x: Any) -> Kind | None:
    if isinstance(x, Value):
        return x.kind
    if isinstance(x, bool | np.bool_):
        return Kind.BOOL
    if isinstance(x, int | np.integer):
        return Kind.INT
    return Kind.FLOAT if isinstance(x, float | np.floating) else None


def refuse_duration(x: Any) -> None:
    """numpy counts one among its integers. It may be worked with other constants, but its unit cannot be compiled."""
    if isinstance(x, np.timedelta64):
        raise Misuse('a number is needed here, and not a duration; for seconds, divide it by np.timedelta64(1, "s") first')


def own_of(*numbers: Any) -> Methods:
    """The special methods that any of them may have of its own."""
    return frozenset().union(*(x.own if isinstance(x, Value | _Changing) else methods_of(x) for x in numbers))


def unmarked(x: Any) -> Any:
    return x.alias_of or x if isinstance(x, Value) else x


def marks_of(x: Any) -> Marks:
    kind = kind_of(x)
    if isinstance(x, Value):
        marks = x.marks
    else:
        is_large = kind == Kind.INT and not isinstance(x, np.timedelta64) and abs(whole := value_of(x)) > 2**53
        marks = Marks(is_rounded=is_large and abs(whole) // (whole & -whole) > 2**53, is_numpys=isinstance(x, np.generic))
    if kind in (None, Kind.FLOAT):
        return marks
    return marks._replace(is_int=True, is_truth=kind == Kind.BOOL or marks.is_truth)


def reach_of(x: Any) -> float:
    if isinstance(x, Value):
        return 1 if x.kind == Kind.BOOL else x.reach if marks_of(x).is_int else 0
    return min(abs(value_of(x)), 2**64) if kind_of(x) in (Kind.BOOL, Kind.INT) else 0


def marked(x: Value, marks: Marks, own: Methods, reach: float = math.inf) -> Value:
    """The same number, with just these."""
    if x.kind < Kind.FLOAT:
        marks = Marks(is_truth=x.kind == Kind.INT and marks.is_truth, is_numpys=marks.is_numpys)
    reach = min(reach, x.reach) if marks.is_int is x.marks.is_int else reach
    reach = reach if marks.is_int else math.inf
    if (marks, own, reach) == (x.marks, x.own, x.reach):
        return x
    x = x.alias_of or x
    return replace(x, marks=marks, own=own, reach=reach, alias_of=x) if own or any(marks) else x


def bits_of(x: float) -> int:
    return int(struct.unpack("q", struct.pack("d", x))[0])


def parts_of(x: Any) -> Iterable[Any]:
    if isinstance(x, Maybe):
        return x.is_set, x.value
    if isinstance(x, Float32 | Row):
        return [x.number if isinstance(x, Float32) else x.offset]
    return x.values() if isinstance(x, dict) else x if isinstance(x, tuple | list) else ()


def _same(a: Any, b: Any) -> bool:
    if a is b:
        return True
    if type(a) is not type(b):
        return False
    if isinstance(a, tuple | list):
        return len(a) == len(b) and all(map(_same, a, b))
    if methods_of(a):  # they may read its attributes
        return not (hasattr(a, "__slots__") or vars(a) or vars(b)) and _same(value_of(a), value_of(b))
    return bits_of(a) == bits_of(b) if isinstance(a, float) else isinstance(a, int | str | np.int64 | np.bool_) and bool(a == b)


class Chosen:
    """A container that differs between particles. It is a plain one, but its own methods are not taken for those."""

    def refuse(self, *_: Any) -> NoReturn:
        raise Misuse("this differs between particles, so its own special methods cannot be compiled; write them out")


_SPECIAL = "contains add radd bool len iter reversed getitem missing eq ne lt le gt ge".split()


@functools.cache
def own_methods(kind: type) -> frozenset[str]:
    """Those that Python would call in place of a plain container's."""
    names = [f"__{name}__" for name in _SPECIAL] + ["get"]
    return frozenset(name for name in names if isinstance(getattr(kind, name, None), FunctionType))


@functools.cache
def _lacking(container: type, methods: frozenset[str]) -> type:
    return type(container.__name__, (container, Chosen), dict.fromkeys(methods, Chosen.refuse)) if methods else container


def type_for(container: type, items: Iterable[Any]) -> Any:
    """The type of what stands for any of these tuples, lists or dicts."""
    return _lacking(container, frozenset().union(*(own_methods(item.__class__) for item in items)))


def _columns(items: list[Any]) -> tuple[Callable[[list[Any]], Any], list[list[Any]]] | None:
    """If all are containers of one shape: how to make another, and their elements side by side."""
    first = items[0]
    for container in (tuple, list):
        if all(isinstance(item, container) and len(item) == len(first) for item in items):
            return type_for(container, items), [list(column) for column in zip(*items)]
    if any(isinstance(item, Maybe) for item in items):
        maybes = [item if isinstance(item, Maybe) else Maybe(True, item) for item in items]
        return lambda parts: Maybe(*parts), [[item.is_set for item in maybes], [item.value for item in maybes]]
    if all(isinstance(item, Float32) for item in items):
        return lambda values: Float32(*values), [[item.number for item in items]]
    if all(isinstance(item, dict) and list(item) == list(first) for item in items):
        kind = type_for(dict, items)
        return lambda values: kind(zip(first, values)), [[item[key] for item in items] for key in first]
    return None


def _not_yet(example: Any) -> Maybe:
    """A name that is not set, with room for something like the example."""

    def blank(x: Any) -> Any:
        columns = _columns([x])
        return columns[0]([blank(part) for (part,) in columns[1]]) if columns else x if kind_of(x) is None else False

    return Maybe(False, blank(example.value if isinstance(example, Maybe) else example))


class Builder:
    def __init__(self) -> None:
        self.setup = Block()  # what is the same for all particles, and so is worked out once
        self.open = [self.setup]
        self.names: Names = {}
        self.where: Callable[[], str] = str
        self._in_setup: dict[Hashable, Value] = {}
        self._emitted = self._exits = 0
        self._merged: dict[Value, tuple[Any, int]] = {}  # a variable's first value, and the exits noted by then

    def emit(self, operation: str, kinds: list[Kind], *arguments: Value, **details: Any) -> list[Value]:
        self._emitted += 1
        if self._emitted > 20 * INSTRUCTIONS_MAX:  # loops are compiled more than once
            raise Misuse("this physics is too long once its loops are unrolled; loop over a range instead")
        results = [Value(kind, self.open[-1]) for kind in kinds]
        self.open[-1].code.append(Instruction(operation, results, list(arguments), **details))
        return results

    def pure(self, operation: str, kind: Kind, *arguments: Value, literal: int = 0) -> Value:
        """An operation that cannot fail, and depends on its arguments alone."""
        if any(argument.block is not self.setup for argument in arguments):
            return self.emit(operation, [kind], *arguments, literal=literal, pure=True)[0]
        key = (operation, kind, arguments, literal)
        if key not in self._in_setup:
            result = self._in_setup[key] = Value(kind, self.setup)
            self.setup.code.append(Instruction(operation, [result], list(arguments), literal, pure=True))
        return self._in_setup[key]

    def checked(self, operation: str, kind: Kind, *arguments: Value, literal: int = 0) -> Value:
        """An operation that may fail the job."""
        return self.emit(operation, [kind], *arguments, literal=literal, where=self.where())[0]

    def value(self, x: Any, kind: Kind) -> Value:
        """A number as a Value of this kind, which must be able to stand in for its own."""
        refuse_duration(x)
        own = kind_of(x)
        if own is None:
            raise Misuse(f"a number is needed here, and not {describe(x)}")
        if own > kind:
            raise Misuse("an integer is needed here, and this may be a float; write int(...)")
        if isinstance(x, Value):
            self.forbid(x.marks.is_complex, "used a fractional power of a negative number, which is complex in Python")
            x = x.alias_of or x
            return self.pure("to_float", kind, x) if own < kind == Kind.FLOAT else x
        x = value_of(x)
        if kind < Kind.FLOAT and not -(2**63) <= x < 2**63:
            raise Misuse(f"integers have 64 bits, and {x} needs more; use a float, or a smaller one")
        return self.pure("constant", kind, literal=bits_of(float(x)) if kind == Kind.FLOAT else int(x))

    def having(self, x: Value, own: Methods) -> Value:
        """The same number, with just these methods of its own."""
        return marked(x, x.marks, own)

    def rounding_of(self, whole: Value) -> Value:
        """By how much an integer exceeds its float."""
        low = self.pure("and", Kind.INT, whole, self.value(2**10 - 1, Kind.INT))
        high = self.pure("xor", Kind.INT, whole, low)  # that leaves 53 bits
        gap = self.pure("subtract", Kind.FLOAT, self.value(high, Kind.FLOAT), self.value(whole, Kind.FLOAT))
        return self.pure("add", Kind.FLOAT, gap, self.value(low, Kind.FLOAT))

    def marks_as(self, x: Any, kind: Kind) -> Marks:
        """Those of a number once it is held as this kind."""
        if not isinstance(x, Value) or (x.kind, kind) != (Kind.INT, Kind.FLOAT):
            return marks_of(x)
        return marks_of(x)._replace(is_rounded=self.pure("not_equal", Kind.BOOL, self.rounding_of(x), self.value(0, kind)))

    @contextlib.contextmanager
    def routine(self) -> Iterator[Block]:
        self.open, self.names = [self.setup, Block()], {}
        with contextlib.suppress(Unreachable):
            yield self.open[-1]

    @contextlib.contextmanager
    def block(self) -> Iterator[Block]:
        """Code that particles may leave early. They all go on together after it."""
        before, block, entering = Block(), Block("block"), dict(self.names)
        self.open[-1].code += [before, block]
        with contextlib.suppress(Unreachable), self._inside(block):
            yield block
            self._note_exit(block, conditional=False)
        if all(path.within.scope() is block and not path.conditional for path in block.exits):
            block.opening, block.part_of = "", self.open[-1]  # nothing leaves it before its end
            if not block.exits:
                raise Unreachable
            self.names = block.exits[0].names
            return
        self.names = {}
        for key, example in {key: x for path in block.exits for key, x in path.names.items()}.items():
            items = [path.names[key] if key in path.names else _not_yet(example) for path in block.exits]
            self.names[key] = self._merge(entering.get(key), items, block.exits, before)

    def leave(self, block: Block, truth: Any = True, *, when: bool = True) -> None:
        """Sends to the block's end those particles whose `truth`, which is an int or a bool, is as `when`."""
        if isinstance(truth, Value):
            self._note_exit(block, conditional=True)
            self.emit("leave_if" if when else "leave_unless", [], truth, target=block)
        elif bool(truth) == when:
            self._note_exit(block, conditional=False)
            self.emit("leave", [], target=block)
            raise Unreachable

    def fail(self, text: str) -> NoReturn:
        """The text says what the physics did."""
        self.emit("fail", [], text=text, where=self.where())
        raise Unreachable

    def demand(self, truth: Any, otherwise: str) -> None:
        if isinstance(truth, Value):
            self.emit("demand", [], truth, text=otherwise, where=self.where())
        elif not truth:
            self.fail(otherwise)

    def forbid(self, truth: Any, text: str) -> None:
        self.demand(self.opposite(truth), text)

    def opposite(self, truth: Any) -> Any:
        return self.pure("xor", Kind.BOOL, truth, self.value(1, Kind.INT)) if isinstance(truth, Value) else not truth

    def both(self, *truths: Any) -> Any:
        return self._joined("and", False, truths)

    def either(self, *truths: Any) -> Any:
        return self._joined("or", True, truths)

    def _joined(self, operation: str, decisive: bool, truths: tuple[Any, ...]) -> Any:
        if any(not isinstance(x, Value) and bool(x) == decisive for x in truths):
            return decisive
        values = list(dict.fromkeys(unmarked(x) for x in truths if isinstance(x, Value)))
        return functools.reduce(functools.partial(self.pure, operation, Kind.BOOL), values) if values else not decisive

    def loop(self, turn: Callable[[], None]) -> None:
        """Repeats until every particle has left for an outer block.

        The turn is compiled again until all that it changes is held in a variable of a wide enough kind.
        """
        outer, entering, shapes = self.open[-1], dict(self.names), dict(self.names)
        length, exits = len(outer.code), [len(block.exits) for block in self.open]
        while True:
            carried: list[Value] = []
            first = {key: self._carry(shapes[key], value, carried) for key, value in entering.items()}
            self.names = dict(first)
            outer.code.append(body := Block("loop", where=self.where()))
            with self._inside(body):
                turn()
                wider = {key: _widen(shapes[key], self.names.get(key, UNSET)) for key in entering}
                # The next turn may use a variable that this one has set for the first time.
                new = {
                    key: _not_yet(x) for key, x in self.names.items() if isinstance(key, tuple) and key not in entering
                }
                if not new and all(wider[key] is shapes[key] for key in entering):
                    self._go_round(shapes, first, carried)
                    raise Unreachable
            entering, shapes = entering | new, wider | new
            del outer.code[length:]
            for block, count in zip(self.open, exits):
                del block.exits[count:]

    @contextlib.contextmanager
    def _inside(self, block: Block) -> Iterator[None]:
        self.open.append(block)
        try:
            yield
        finally:
            self.open.pop()

    def _note_exit(self, block: Block, conditional: bool) -> None:
        self.open[-1].code.append(site := Block())
        in_loop = any(inner.opening == "loop" for inner in self.open[self.open.index(block) :])
        self._exits += 1
        block.exits.append(Exit(dict(self.names), site, self.open[-1], self._exits, conditional, in_loop))

    def _is_visible(self, x: Any) -> bool:
        if isinstance(x, Value):
            return x.block.scope() in self.open and (not x.alias_of or self._is_visible(x.marks))
        return all(map(self._is_visible, parts_of(x)))

    def _merge(self, entering: Any, items: list[Any], exits: list[Exit], before: Block) -> Any:
        if all(_same(item, items[0]) for item in items) and self._is_visible(items[0]):
            return items[0]
        if columns := _columns(items):
            return columns[0]([self._merge(UNSET, column, exits, before) for column in columns[1]])
        kinds = [kind for item in items if (kind := kind_of(item)) is not None]
        if len(kinds) < len(items):
            return next((item for item in items if isinstance(item, Unusable)), MIXED)
        kind, of_each = max(kinds), []
        for item, path in zip(items, exits):
            with self._inside(path.site):
                of_each.append(self.marks_as(item, kind))
        marks = Marks(*(self._variable(UNSET, list(column), Kind.BOOL, exits, before) for column in zip(*of_each)))
        number = self._variable(unmarked(entering), list(map(unmarked, items)), kind, exits, before)
        return marked(number, marks, own_of(*items), max(map(reach_of, items)))

    def _variable(self, entering: Any, items: list[Any], kind: Kind, exits: list[Exit], before: Block) -> Any:
        if all(_same(item, items[0]) for item in items) and self._is_visible(items[0]):
            return items[0]
        entering_kind = kind_of(entering)
        initial = holds = entering if entering_kind is not None and entering_kind <= kind else False
        with self._inside(before):
            (variable,) = self.emit("variable", [kind], self.value(initial, kind), pure=True)
        variable.block = self.open[-1]
        variable.starts_unset = not any(_same(item, initial) for item in items)
        for item, path in zip(items, exits):
            is_simple = not path.in_loop and not path.conditional
            if is_simple and self._can_absorb(item, holds, kind, path):
                item.part_of = variable
                variable.starts_unset &= item.starts_unset
            elif path.in_loop or not _same(item, holds):
                with self._inside(path.site):
                    self.emit("assign", [], variable, self.value(item, kind))
                holds = UNSET if path.conditional else holds  # those that stay were assigned to as well
        if holds is initial:
            self._merged[variable] = initial, self._exits
        return variable

    def _can_absorb(self, inner: Any, initial: Any, kind: Kind, path: Exit) -> bool:
        """Whether an inner block may assign straight to the outer one's variable, which spares `elif` many copies.

        Both must begin alike, and every particle that is assigned to must go on to this very exit.
        """
        if not isinstance(inner, Value) or inner not in self._merged or inner.part_of or self._is_visible(inner):
            return False
        its_initial, exits_before = self._merged[inner]
        return inner.kind == kind and _same(its_initial, initial) and exits_before == path.number - 1

    def _carry(self, shape: Any, initial: Any, carried: list[Value]) -> Any:
        def variable(x: Any, kind: Kind) -> Value:
            carried.extend(self.emit("variable", [kind], self.value(unmarked(x), kind), pure=True))
            return carried[-1]

        if isinstance(shape, _Changing):
            pairs = zip(shape.marks, self.marks_as(initial, shape.kind))
            marks = Marks(*(variable(first, Kind.BOOL) if always is None else always for always, first in pairs))
            return marked(variable(initial, shape.kind), marks, shape.own)
        if shape is not initial and (columns := _columns([shape, initial])):
            return columns[0]([self._carry(part, value, carried) for part, value in columns[1]])
        return shape

    def _go_round(self, shapes: Names, first: Names, carried: list[Value]) -> None:
        def pairs(shape: Any, variable: Any, value: Any) -> Iterator[tuple[Value, Value]]:
            if isinstance(shape, _Changing) and variable is not value:
                parts = zip((variable, *variable.marks), (value, *self.marks_as(value, shape.kind)))
                for old, new in ((unmarked(old), unmarked(new)) for old, new in parts):
                    if isinstance(old, Value) and old is not new:
                        new = self.value(new, old.kind)
                        # In `a, b = b, a` the first assignment would spoil the second.
                        yield old, self.pure("variable", new.kind, new) if new in carried else new
            elif shape is not variable and (columns := _columns([shape, variable, value])):
                for column in columns[1]:
                    yield from pairs(*column)

        for variable, value in [pair for key in first for pair in pairs(shapes[key], first[key], self.names.get(key))]:
            self.emit("assign", [], variable, value)


@dataclass(frozen=True)
class _Changing:
    """A number that a loop changes."""

    kind: Kind
    own: Methods
    marks: Marks  # as from common_marks


def common_marks(*all_marks: Marks) -> Marks:
    """Each is a bool if it is that always, and otherwise None."""
    return Marks(*(its[0] if set(its) in ({True}, {False}) else None for its in zip(*all_marks)))


def settled_marks(x: Any) -> Marks:
    """As from common_marks, whatever kind it comes to be held as."""
    if isinstance(x, _Changing):
        return x.marks
    marks = common_marks(marks_of(x))
    return marks._replace(is_rounded=None) if isinstance(x, Value) and x.kind == Kind.INT else marks


def _has_methods_for(shape: Any, value: Any) -> bool:
    its, wanted = own_methods(shape.__class__), own_methods(value.__class__)
    if not isinstance(shape, tuple | list | dict) or type(shape) is type(value):
        return True
    return wanted <= its if isinstance(shape, Chosen) else not its | wanted


def _widen(shape: Any, value: Any) -> Any:
    """The shape itself, if it has room for the value."""
    if isinstance(shape, Unusable) or _same(shape, value):
        return shape
    if columns := _columns([shape, value]):
        wider = [_widen(*column) for column in columns[1]]
        has_room = all(new is old for new, (old, _) in zip(wider, columns[1]))
        return shape if has_room and _has_methods_for(shape, value) else columns[0](wider)
    old, new = shape.kind if isinstance(shape, _Changing) else kind_of(shape), kind_of(value)
    if old is None or new is None:
        return value if isinstance(value, Unusable) else MIXED
    kind, marks = max(old, new), common_marks(settled_marks(shape), settled_marks(value))
    changing = _Changing(kind, own_of(shape, value), marks._replace(is_rounded=None) if kind == Kind.INT else marks)
    return shape if isinstance(shape, _Changing) and shape == changing else changing


def describe(x: Any) -> str:
    if isinstance(x, Unusable):
        return f"something that {x.reason}"
    if isinstance(x, Float32):
        return "an np.float32, which can only be recorded"
    if isinstance(x, np.ndarray):
        return "an array; take one element at a time, or work it out outside the function"
    return "None" if x is None else "a number" if kind_of(x) is not None else f"a {type(x).__name__}"
