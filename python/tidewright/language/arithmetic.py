"""Python's arithmetic, as instructions.

Only what IEEE 754 defines exactly is worked out here. The rest, such as exp(0.37), is left to the nodes, since
this machine's own answer may differ from theirs in the last bit.
"""

import itertools
import operator
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from .api import Misuse
from .builder import (
    Builder,
    Float32,
    Kind,
    Marks,
    Row,
    Unusable,
    Value,
    describe,
    kind_of,
    marked,
    marks_of,
    own_methods,
    own_of,
    parts_of,
    reach_of,
    refuse_duration,
    type_for,
    unmarked,
)
from .subclasses import value_of

Fold = Callable[[Any, Any], Any]

# By symbol: Python's own, the operation on floats, and that on ints.
_ARITHMETIC: dict[str, tuple[Fold, str | None, str | None]] = {
    "+": (operator.add, "add", "int_add"),
    "-": (operator.sub, "subtract", "int_subtract"),
    "*": (operator.mul, "multiply", "int_multiply"),
    "/": (operator.truediv, "divide", None),
    "//": (operator.floordiv, "floor_divide", "int_floor_divide"),
    "%": (operator.mod, "modulo", "int_modulo"),
    "<<": (operator.lshift, None, "shift_left"),
    ">>": (operator.rshift, None, "shift_right"),
    "&": (operator.and_, None, "and"),
    "|": (operator.or_, None, "or"),
    "^": (operator.xor, None, "xor"),
}
# Python's own, the operation, and whether its arguments are swapped.
_COMPARISONS: dict[str, tuple[Fold, str, bool]] = {
    "<": (operator.lt, "less", False),
    "<=": (operator.le, "less_equal", False),
    ">": (operator.gt, "less", True),
    ">=": (operator.ge, "less_equal", True),
    "==": (operator.eq, "equal", False),
    "!=": (operator.ne, "not_equal", False),
}

_KEEP_INTS = ("absolute", "floor", "ceil", "trunc", "rint")
_OF_NUMPY: dict[type, type] = {bool: np.bool_, int: np.int64, float: np.float64}
_NO_MINUS = "used `-` on a truth of numpy's, which numpy refuses; write int(...)"


def plain(x: Any) -> Any:
    """numpy's scalars as Python's."""
    is_scalar = isinstance(x, np.generic) or (type(x) is np.ndarray and x.ndim == 0)
    return x.item() if is_scalar and x.dtype.kind in "biufU" else x


def _numpys(x: Any) -> Any:
    fits = type(x) in _OF_NUMPY and (type(x) is not int or -(2**63) <= x < 2**63)
    return _OF_NUMPY[type(x)](x) if fits else x


def widened(x: Any) -> Any:
    """numpy's scalars with 64 bits."""
    return _numpys(plain(x)) if isinstance(x, np.generic | np.ndarray) and not own_of(x) else x


def refuse_own(x: Any, *methods: str) -> None:
    """Only a number's value is compiled, so this refuses one whose class may have its own of these."""
    for method in sorted(own_of(x).intersection(methods)):
        raise Misuse(
            f"this number {'may have' if isinstance(x, Value) else 'has'} its own {method}, which cannot be compiled; "
            "call a function, or use float(...) or int(...) where it is defined"
        )


def name_of(symbol: str) -> str:
    """That of an operator's method, without its underscores."""
    return "pow" if symbol == "**" else (_ARITHMETIC.get(symbol) or _COMPARISONS[symbol])[0].__name__.rstrip("_")


def widest(*numbers: Any) -> Kind:
    for x in numbers:
        if kind_of(x) is None:
            raise Misuse(f"a number is needed here, and not {describe(x)}")
    return max(Kind(kind_of(x) or 0) for x in numbers)


def known(*things: Any) -> bool:
    """Whether the compiler has their values."""
    return all(not isinstance(x, Value | Row | Float32 | Unusable) and known(*parts_of(x)) for x in things)


class Arithmetic(Builder):
    def __init__(self) -> None:
        super().__init__()
        self.tables: dict[bytes, int] = {}  # 8 bytes for each entry

    def floats(self, operation: str, *arguments: Any) -> Value:
        result = self.pure(operation, Kind.FLOAT, *(self.value(x, Kind.FLOAT) for x in arguments))
        if operation in _KEEP_INTS and (is_int := self._are_ints(*arguments)):
            return marked(result, Marks(is_int, marks_of(arguments[0]).is_rounded), frozenset())
        return result

    def ints(self, operation: str, *arguments: Any, literal: int = 0) -> Value:
        return self.checked(operation, Kind.INT, *(self.value(x, Kind.INT) for x in arguments), literal=literal)

    def bare(self, x: Any, *methods: str) -> Any:
        """A number without its class, which must not have its own of these methods."""
        refuse_own(x, *methods)
        if isinstance(x, Value):
            return self.having(x, frozenset())
        return value_of(x) if own_of(x) else x

    def mark(self, x: Any, **changes: Any) -> Any:
        """The same number with these of its Marks changed."""
        if kind_of(x) is None or isinstance(x, np.timedelta64):
            return x
        marks = marks_of(x)._replace(**changes)
        if marks == marks_of(x):
            return x
        if known(x, marks) and marks_of(other := _numpys(value_of(x)) if marks.is_numpys else value_of(x)) == marks:
            return other
        if known(x) and widest(x) == Kind.INT and not -(2**63) <= value_of(x) < 2**63:
            return x
        return marked(x if isinstance(x, Value) else self.value(x, widest(x)), marks, own_of(x))

    def real(self, x: Any) -> Any:
        """A number that is to be kept, and so must not be complex."""
        kind = widest(x)
        if marks_of(x).is_complex:
            self.value(x, kind)
        return self.mark(x, is_complex=False)

    def any_numpys(self, *numbers: Any) -> Any:
        return self.either(*(marks_of(x).is_numpys for x in numbers))

    def is_numpys_truth(self, x: Any) -> Any:
        return self.both(marks_of(x).is_truth, marks_of(x).is_numpys)

    def operate(self, symbol: str, a: Any, b: Any, as_float: bool = False) -> Any:
        """An operator as the user wrote it, where it matters whose numbers they are. `as_float` is for a power."""
        widest(a, b)
        is_numpys, is_complex = self.any_numpys(a, b), False
        are_truths = self.both(marks_of(a).is_truth, marks_of(b).is_truth)
        if symbol in ("+", "-", "*", "/", "**"):  # a complex result may yet be thrown away
            is_complex = self.either(marks_of(a).is_complex, marks_of(b).is_complex)
            a, b = self.mark(a, is_complex=False), self.mark(b, is_complex=False)
        result = self._float_power(a, b) if as_float else self.binary(symbol, a, b)
        if known(result) and (f"__{name_of(symbol)}__" in own_of(a) or f"__r{name_of(symbol)}__" in own_of(b)):
            return result
        if symbol == "-":
            self.forbid(self.both(are_truths, is_numpys), _NO_MINUS)
        elif symbol in ("+", "*") and (stays_a_truth := self.both(are_truths, is_numpys)):
            result = self.select(stays_a_truth, self.truth(result), result)
        elif symbol == "/" and widest(a, b) == Kind.INT:
            result = self._quotient(self.bare(a), self.bare(b), result, is_numpys)
        elif symbol in ("&", "|", "^"):
            result = self.mark(result, is_truth=are_truths)
        elif symbol == "**" and widest(b) == Kind.FLOAT and not (known(b) and float(value_of(b)).is_integer()):
            a, b = self.bare(a), self.bare(b)
            has_no_root = self.compare("<", a, 0), self.is_nan(result), self.opposite(self.is_nan(b))
            is_complex = self.either(is_complex, self.both(self.opposite(is_numpys), *has_no_root))
        return self.mark(result, is_numpys=is_numpys, is_complex=is_complex)

    def binary(self, symbol: str, a: Any, b: Any) -> Any:
        """As on Python's own numbers."""
        result = self._power(a, b) if symbol == "**" else self._binary(symbol, a, b)
        if symbol == "/" or not (are_ints := self._are_ints(a, b)):
            return result
        a, b = self.bare(a), self.bare(b)
        is_positive = [known(x) and x > 0 for x in (a, b)]
        if symbol in ("//", "%") and not is_positive[1] or symbol == "*" and not any(is_positive):
            result = self._without_minus_zero(result, are_ints)
        x, y = reach_of(a), reach_of(b)
        reach = max(x, y, x * y) if symbol == "*" else x + y if symbol != "**" else max(x, 1) ** y if y < 9 else np.inf
        if reach <= 2**53:
            are_ints = self.both(are_ints, symbol != "**" or self.compare(">=", b, 0.0))
            return marked(result, Marks(is_int=are_ints), frozenset(), reach)
        are_exact = self._are_exact(a, b)
        if symbol == "**":
            are_ints = self.both(are_ints, self.compare(">=", b, 0.0))
            self._demand_digits(are_ints, self._are_exact(b))
            is_exact = known(b) and b == 2 and self.compare("==", self._rounding_of_product(a, a), 0.0)
        elif symbol in ("+", "-"):
            one_is_small = self.either(self._is_small(a), self._is_small(b))
            self._demand_digits(are_ints, are_exact, self.both(one_is_small, self.opposite(self._is_small(result))))
            is_exact = self._add_up(a, b, result) if symbol == "+" else self._add_up(a, self.floats("negate", b), result)
        elif symbol == "*":  # a product only grows, so its rounding shows later or never
            is_exact = self.compare("==", self._rounding_of_product(a, b), 0.0)
        elif symbol == "%":
            self._demand_digits(are_ints, are_exact)
            is_exact = self.either(self._is_small(b), self.compare("==", result, self.floats("fmod", a, b)))
        else:
            are_small, is_exact = self.both(self._is_small(a), self._is_small(b)), True
            self._demand_digits(are_ints, are_small, self.both(are_exact, self._is_small(result, 2.0**50)))
        is_rounded = self.both(are_ints, self.opposite(self.both(are_exact, is_exact)))
        return self.mark(result, is_int=are_ints, is_rounded=is_rounded)

    def _add_up(self, a: Any, b: Any, total: Value) -> Any:
        """Whether their sum has lost nothing."""
        return self.both(*(self.compare("==", self.floats("subtract", total, x), self.to_float(y)) for x, y in ((a, b), (b, a))))

    def _rounding_of_product(self, a: Any, b: Any) -> Value:
        """By how much that of two floats exceeds its own float. This is Dekker's way."""

        def halves(x: Any) -> tuple[Value, Value]:
            scaled = self.floats("multiply", x, 2.0**27 + 1)
            high = self.floats("subtract", scaled, self.floats("subtract", scaled, x))
            return high, self.floats("subtract", x, high)

        rest = self.floats("negate", self.floats("multiply", a, b))
        for x, y in itertools.product(halves(a), halves(b)):
            rest = self.floats("multiply_add", x, y, rest)
        return rest

    def _quotient(self, a: Any, b: Any, of_floats: Any, is_numpys: Any) -> Any:
        """Python divides integers with all their digits, and rounds once. numpy makes floats of them first."""
        if known(of_floats) or known(b) and abs(int(b)).bit_count() <= 1:
            return of_floats
        are_small = self.both(self._is_small(a), self._is_small(b))
        with self.block() as end:
            self.names[end] = of_floats
            self.leave(end, self.either(is_numpys, are_small, self.compare("==", a, 0)))
            rest = self.floats("subtract", a, self.floats("multiply", of_floats, b))
            rest = self.floats("add", self.floats("subtract", rest, self._rounding_of_product(of_floats, b)), self._lost(a))
            rest = self.floats("subtract", rest, self.floats("multiply", of_floats, self._lost(b)))
            self.names[end] = self.floats("add", of_floats, self.floats("divide", rest, b))
        return self.names.pop(end)

    def _lost(self, x: Any) -> Any:
        """What a number loses when it is made a float."""
        return 0.0 if kind_of(x) != Kind.INT else float(int(x) - int(float(x))) if known(x) else self.rounding_of(x)

    def fmod(self, a: Any, b: Any) -> Any:
        """numpy's, of floats that may stand for integers."""
        are_ints = self._are_ints(a, b)
        self._demand_digits(are_ints, self._are_exact(a, b))
        rest = self._without_minus_zero(self.floats("fmod", a, b), are_ints)
        return self.mark(rest, is_int=are_ints)

    def _float_power(self, a: Any, b: Any) -> Any:
        """A float, even where Python makes an integer."""
        a, b = self.bare(a, "__pow__"), self.bare(b, "__rpow__")
        power = self._power(self.to_float(a), b)
        are_ints = self.both(marks_of(a).is_int, marks_of(b).is_int, self.compare(">=", b, 0.0))
        return self.mark(power, is_int=are_ints, is_rounded=are_ints)

    def _are_ints(self, *numbers: Any) -> Any:
        """For which particles they all are in Python, though some are floats here."""
        return Kind.FLOAT in map(kind_of, numbers) and self.both(*(marks_of(x).is_int for x in numbers))

    def _without_minus_zero(self, x: Value, is_int: Any) -> Any:
        return self.select(is_int, self.floats("add", x, 0.0), x) if is_int else x

    def is_nan(self, x: Any) -> Any:
        return self.compare("!=", unmarked(x), unmarked(x))

    def _is_small(self, x: Any, limit: float = 2.0**53) -> Any:
        return self.compare("<", abs(plain(x)) if known(x) else self.floats("absolute", unmarked(x)), limit)

    def _are_exact(self, *integers: Any) -> Any:
        """For which particles it is sure that they lose no digit as floats."""
        truth = True
        for x in map(self.bare, integers):
            if is_rounded := self.marks_as(x, Kind.FLOAT).is_rounded:
                truth = self.both(truth, self.either(self.opposite(is_rounded), self._is_small(x)))
        return truth

    def _demand_digits(self, are_ints: Any, *excuses: Any) -> None:
        """Fails where the last digits of a large integer are needed: that is, where no excuse holds."""
        self.demand(
            self.either(self.opposite(are_ints), *excuses),
            "needs every digit of an integer beyond 2 ** 53 that is held as a float, because it is one on another "
            "path or is a power like 3 ** -n; make it an integer on every path, or write float(...)",
        )

    def _binary(self, symbol: str, a: Any, b: Any) -> Any:
        fold, on_floats, on_ints = _ARITHMETIC[symbol]
        kind, left, right = widest(a, b), f"__{name_of(symbol)}__", f"__r{name_of(symbol)}__"
        if known(a, b) and (on_floats or kind < Kind.FLOAT):
            try:
                return fold(a, b) if left in own_of(a) or right in own_of(b) else fold(plain(a), plain(b))
            except (ArithmeticError, ValueError):  # perhaps no particle comes this way
                pass
        of_a_flag = own_of(a, b) & {"__invert__"}  # flags that are combined make a flag
        a, b = self.bare(a, left), self.bare(b, right)
        if symbol == "/" and kind < Kind.FLOAT:
            self.demand(self.compare("!=", b, 0), "divided an integer by zero")
        if symbol in "&|^":
            bits = self.pure(str(on_ints), min(kind, Kind.INT), self.value(a, Kind.INT), self.value(b, Kind.INT))
            return self.having(bits, of_a_flag)
        if on_ints and (kind < Kind.FLOAT or not on_floats):
            return self.ints(on_ints, a, b)
        for product, other in ((a, b), (b, a)):
            if symbol == "+" and isinstance(product, Value) and product.factors:
                return self.floats("multiply_add", *product.factors, other)
        a, b = self.value(a, Kind.FLOAT), self.value(b, Kind.FLOAT)
        result = self.floats(str(on_floats), a, b)
        if symbol == "*" and result.block is not self.setup:
            result.factors = a, b
        return result

    def _power(self, a: Any, b: Any) -> Any:
        a, b = self.bare(a, "__pow__"), self.bare(b, "__rpow__")
        if widest(a, b) < Kind.FLOAT and not (known(b) and b < 0):
            return plain(a) ** plain(b) if known(a, b) and b < 1024 else self.ints("int_power", a, b)
        if known(b) and b == 2:
            return self.binary("*", self.to_float(a), self.to_float(a))
        return self.floats("pow", a, b)

    def negate(self, x: Any) -> Any:
        if widest(x) < Kind.FLOAT:
            return self.binary("-", 0, self.bare(x, "__neg__"))
        if known(x):
            return -x
        negated = self.floats("negate", unmarked(self.bare(x, "__neg__")))
        return marked(self._without_minus_zero(negated, x.marks.is_int), x.marks._replace(is_truth=False), frozenset())

    def minus(self, x: Any) -> Any:
        """As the user wrote it."""
        self.forbid(self.is_numpys_truth(x), _NO_MINUS)
        negated = self.negate(x)
        return negated if "__neg__" in own_of(x) else self.mark(negated, is_numpys=marks_of(x).is_numpys)

    def compare(self, symbol: str, a: Any, b: Any) -> Any:
        fold, operation, swapped = _COMPARISONS[symbol]
        left, right = (f"__{name_of(each)}__" for each in (symbol, symbol.translate(str.maketrans("<>", "><"))))
        if known(a, b) and not any(isinstance(x, np.ndarray) for x in (a, b)):
            return bool(fold(a, b) if left in own_of(a) or right in own_of(b) else fold(plain(a), plain(b)))
        refuse_own(a, left)
        refuse_own(b, right)
        kind = max(widest(a, b), Kind.INT)
        values = [self.value(x, kind) for x in ((b, a) if swapped else (a, b))]
        result = self.pure(operation if kind == Kind.FLOAT else f"int_{operation}", Kind.BOOL, *values)
        a, b = self.bare(a), self.bare(b)
        if kind < Kind.FLOAT or any(known(x) and not 2**53 <= abs(plain(x)) < np.inf for x in (a, b)):
            return result
        return self._by_every_digit(symbol, a, b, result)

    def _by_every_digit(self, symbol: str, a: Any, b: Any, as_floats: Value) -> Any:
        """Python does not round an integer to compare it with a float. numpy does."""
        if self._are_exact(a, b) is True:
            return as_floats
        counts = self.either(self._are_ints(a, b), self.opposite(self.any_numpys(a, b)))
        x, y = self.value(a, Kind.FLOAT), self.value(b, Kind.FLOAT)
        are_exact = self._are_exact(*(each for each in (a, b) if kind_of(each) == Kind.FLOAT))
        if x is not y and are_exact is not True:
            gap = self.floats("absolute", self.floats("subtract", x, y))
            are_near = self.compare("<", gap, self.floats("multiply", self.floats("absolute", x), 2.0**-40))
            self._demand_digits(counts, are_exact, self.opposite(are_near))
        by_rests = self.compare(symbol, self._lost(a), self._lost(b))
        return self.select(self.both(counts, self.compare("==", x, y)), by_rests, as_floats)

    def matches(self, a: Any, item: Any) -> Any:
        """As `a in (item,)`, which finds a NaN only if it is the very same object."""
        if a is item and known(a):
            return True
        if all(kind_of(x) == Kind.FLOAT and (not known(x) or np.isnan(x)) for x in (a, item)):
            either_is_a_number = self.binary("|", self.compare("==", a, a), self.compare("==", item, item))
            self.demand(either_is_a_number, "looked for NaN with `in`; use math.isnan")
        return self.compare("==", a, item)

    def truth(self, x: Any) -> Any:
        if isinstance(x, Value):
            x = self.bare(x, "__bool__")
            return unmarked(x) if x.kind == Kind.BOOL else self.compare("!=", x, 0)
        if isinstance(x, Row | np.ndarray | Float32 | Unusable):
            raise Misuse(f"a truth is needed here, and not {describe(x)}")
        return bool(x)

    def select(self, condition: Any, a: Any, b: Any) -> Any:
        """One of two numbers, both of which have been worked out."""
        truth, kind = self.truth(condition), widest(a, b)
        if known(truth):
            return a if truth else b

        def one_of(x: Any, y: Any, kind: Kind) -> Value:
            return self.pure("select", kind, truth, self.value(unmarked(x), kind), self.value(unmarked(y), kind))

        pairs = zip(self.marks_as(a, kind), self.marks_as(b, kind))
        marks = Marks(*(x if x is y else one_of(x, y, Kind.BOOL) for x, y in pairs))
        return marked(one_of(a, b, kind), marks, own_of(a, b), max(reach_of(a), reach_of(b)))

    def to_float(self, x: Any) -> Any:
        refuse_duration(x)
        return float(x) if known(x) else self.value(self.bare(x, "__float__"), Kind.FLOAT)

    def handed_over(self, x: Any, kind: Kind) -> Value:
        """To the engine, which takes float(x) where it wants a float."""
        return self.value(self.to_float(x) if kind == Kind.FLOAT and own_of(x) else x, kind)

    def to_int(self, x: Any) -> Any:
        """Towards zero."""
        x = int(x) if known(x) and "__int__" in own_of(x) else self.bare(x, "__int__")
        if widest(x) < Kind.FLOAT:
            return self.binary("|", x, 0)
        if known(x) and np.isfinite(x):
            return int(x)
        if is_int := self._are_ints(x):
            self._demand_digits(is_int, self._are_exact(x))
        return self.checked("to_int", Kind.INT, self.value(x, Kind.FLOAT))

    def table(self, entries: Any) -> int:
        return self.tables.setdefault(entries.tobytes(), len(self.tables))

    def element(self, sequence: Any, index: Any) -> Any:
        """Of a Row, or at an index that differs between particles."""
        if _has_its_own_indexing(sequence):
            raise Misuse("this has a __getitem__ of its own, which cannot be compiled; make a plain list or array of it")
        if isinstance(sequence, Row):
            row = sequence
        elif isinstance(sequence, list | tuple) and known(sequence) and (own := own_of(*sequence)):
            return self.having(self.element([self.bare(x) for x in sequence], index), own)
        elif known(sequence) and not _has_rows_with_methods(sequence):
            entries = array_of(sequence)
            kind = Kind({"b": Kind.BOOL, "f": Kind.FLOAT}.get(entries.dtype.kind, Kind.INT))
            table = self.table(entries.astype("<f8" if kind == Kind.FLOAT else "<i8"))
            row = Row(table, kind, 0, entries.shape, self._marks_in(sequence, entries))
        else:
            return self._choose(sequence, self.ints("index", index, len(sequence)))
        place = self.ints("index", index, row.shape[0])
        if not known(row.offset):
            place = self.binary("+", self.binary("*", row.offset, row.shape[0]), place)
        if len(row.shape) > 1:
            return Row(row.table, row.kind, place, row.shape[1:], row.marks)

        def look_up(mark: bool | int) -> Any:
            if isinstance(mark, bool):
                return mark
            return self.emit("look_up", [Kind.BOOL], place, literal=mark, where=self.where(), pure=True)[0]

        entry = self.checked("look_up", row.kind, place, literal=row.table)
        return marked(entry, Marks(*map(look_up, row.marks)), frozenset())

    def _marks_in(self, table: Any, entries: Any) -> Marks:
        """As a Row has them."""
        if not isinstance(table, list | tuple):
            return marks_of(0 if isinstance(table, range) else entries.dtype.type(0))
        of_each, counts = zip(*_runs_of_marks(table, entries.dtype.kind == "f"))
        return Marks(
            *(its[0] if len(set(its)) == 1 else self.table(np.repeat(its, counts).astype("<i8")) for its in zip(*of_each))
        )

    def _choose(self, items: Any, index: Value) -> Any:
        if all(isinstance(item, tuple | list) and len(item) == len(items[0]) for item in items):
            return type_for(tuple, items)(self._choose(column, index) for column in zip(*items))
        if known(items) and own_of(*items):
            return self.element(items, index)
        chosen = items[0]
        for place, item in enumerate(items[1:], 1):
            chosen = self.select(self.compare("==", index, place), item, chosen)
        return chosen


def _runs_of_marks(table: Any, as_floats: bool) -> Iterator[tuple[Marks, int]]:
    """Those of its entries in order, and how many have them."""
    if kind_of(table) is not None:
        yield marks_of(table) if as_floats else marks_of(table)._replace(is_rounded=False), 1
    elif isinstance(table, Sequence):
        for part in table:
            yield from _runs_of_marks(part, as_floats)
    elif (array := np.asarray(table)).dtype.kind in "iu" and as_floats:
        yield from _runs_of_marks(list(array.flat), as_floats)
    else:
        yield marks_of(array.dtype.type(0)), array.size


def _has_its_own_indexing(table: Any) -> bool:
    if isinstance(table, list | tuple):
        usual = list.__getitem__ if isinstance(table, list) else tuple.__getitem__
        return type(table).__getitem__ is not usual or any(map(_has_its_own_indexing, table))
    is_numpys = type(table).__module__.startswith("numpy")
    return isinstance(table, np.ndarray) and not is_numpys and type(table).__getitem__ is not np.ndarray.__getitem__


def _has_rows_with_methods(table: Any) -> bool:
    rows = [row for row in table if isinstance(row, list | tuple)] if isinstance(table, list | tuple) else []
    return any(own_methods(row.__class__) or own_of(*row) or _has_rows_with_methods(row) for row in rows)


def array_of(table: Any) -> Any:
    if not known(table):
        raise Misuse("this table must be the same for all particles; make it outside the function")
    if np.ma.is_masked(table):
        raise Misuse("this table has masked entries; give it table.filled(np.nan)")
    try:
        entries = np.asarray(table)
    except ValueError:
        entries = np.empty(0)
    if entries.dtype.kind not in "biuf" or entries.ndim == 0 or entries.size == 0:
        raise Misuse("a table must hold numbers, in rows of one length")
    if entries.dtype.kind == "u" and entries.max() >= 2**63:
        raise Misuse("integers have 64 bits with a sign, and this table needs more")
    return entries
