"""Python's arithmetic, as instructions.

Only what IEEE 754 defines exactly is worked out here. The rest, such as exp(0.37), is left to the nodes, since
this machine's own answer may differ from theirs in the last bit.
"""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from .api import Misuse
from .builder import (
    Builder,
    Float32,
    Kind,
    Row,
    Unusable,
    Value,
    describe,
    kind_of,
    own_methods,
    own_of,
    parts_of,
    refuse_duration,
    type_for,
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

_KEEP_INTS = ("negate", "absolute", "floor", "ceil", "trunc", "rint")


def plain(x: Any) -> Any:
    """numpy's scalars as Python's."""
    is_scalar = isinstance(x, np.generic) or (type(x) is np.ndarray and x.ndim == 0)
    return x.item() if is_scalar and x.dtype.kind in "biufU" else x


def plain_unless_own(x: Any) -> Any:
    return x if own_of(x) else plain(x)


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
        return self._int_if(result, self._are_ints(*arguments)) if operation in _KEEP_INTS else result

    def ints(self, operation: str, *arguments: Any, literal: int = 0) -> Value:
        return self.checked(operation, Kind.INT, *(self.value(x, Kind.INT) for x in arguments), literal=literal)

    def bare(self, x: Any, *methods: str) -> Any:
        """A number without its class, which must not have its own of these methods."""
        refuse_own(x, *methods)
        if isinstance(x, Value):
            return self.having(x, frozenset())
        return value_of(x) if own_of(x) else x

    def binary(self, symbol: str, a: Any, b: Any) -> Any:
        result = self._power(a, b) if symbol == "**" else self._binary(symbol, a, b)
        are_ints = symbol != "/" and self._are_ints(a, b)
        if are_ints and symbol == "**":
            are_ints = self.binary("&", are_ints, self.compare(">=", self.bare(b), 0.0))
        elif are_ints and symbol in ("+", "-"):
            self._demand_digits(are_ints, self._is_small(a), self._is_small(b), self._are_exact(a, b))
        elif are_ints and symbol != "*":  # a product only grows, so its rounding shows later or never
            self._demand_digits(are_ints, self.binary("&", self._is_small(a), self._is_small(b)))
        result = self._int_if(result, are_ints)
        if are_ints and symbol == "*":
            by_one = self.binary("|", self.compare("==", self.bare(a), 1.0), self.compare("==", self.bare(b), 1.0))
            result.is_exact = self.binary("&", by_one, self._are_exact(a, b))
        return result

    def float_power(self, a: Any, b: Any) -> Any:
        """A float, even where Python makes an integer."""
        a, b = self.bare(a, "__pow__"), self.bare(b, "__rpow__")
        power = self._power(self.to_float(a), b)
        are_ints = widest(a, b) < Kind.FLOAT or self._are_ints(a, b)
        return self._int_if(power, are_ints and self.binary("&", are_ints, self.compare(">=", b, 0.0)))

    def _are_ints(self, *numbers: Any) -> Any:
        """For which particles they all are in Python, though some are floats here."""
        truths = [isinstance(x, Value) and x.is_int for x in numbers if kind_of(x) == Kind.FLOAT]
        return bool(truths) and all(truths) and self.binary("&", truths[0], truths[-1])

    def _int_if(self, x: Any, truth: Any) -> Any:
        if isinstance(x, Value) and x.is_int is not truth:
            (x,) = self.emit("variable", [x.kind], x, pure=True)
            x.is_int = truth
        return x

    def _is_small(self, x: Any) -> Any:
        return self.compare("<", self.floats("absolute", x), 2.0**53)

    def _are_exact(self, *integers: Any) -> Any:
        """For which particles it is sure that they lose no digit as floats."""
        truth = True
        for x in map(self.bare, integers):
            if known(x):
                is_exact = float(x) == plain(x)
            elif x.kind == Kind.FLOAT:
                is_exact = x.is_exact
            else:
                is_exact = self.compare("==", self.binary("&", x, 2**10 - 1), 0)  # that leaves 53 bits
            truth = self.binary("&", truth, self.binary("|", is_exact, self._is_small(x)))
        return truth

    def _demand_digits(self, are_ints: Any, *excuses: Any) -> None:
        """Fails where the last digits of a large integer are needed: that is, where no excuse holds."""
        truth = self.binary("^", are_ints, True)
        for excuse in excuses:
            truth = self.binary("|", truth, excuse)
        self.demand(
            truth, "needs every digit of an integer like 3 ** -n that exceeds 2 ** 53; write 3.0 ** -n, or 3 ** abs(n)"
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
        return -x if known(x) else self.floats("negate", self.bare(x, "__neg__"))

    def compare(self, symbol: str, a: Any, b: Any) -> Any:
        fold, operation, swapped = _COMPARISONS[symbol]
        left, right = (f"__{name_of(each)}__" for each in (symbol, symbol.translate(str.maketrans("<>", "><"))))
        if known(a, b) and not any(isinstance(x, np.ndarray) for x in (a, b)):
            return bool(fold(a, b) if left in own_of(a) or right in own_of(b) else fold(plain(a), plain(b)))
        refuse_own(a, left)
        refuse_own(b, right)
        kind = max(widest(a, b), Kind.INT)
        if are_ints := self._are_ints(a, b):
            gap = self.floats("absolute", self.floats("subtract", a, b))
            are_apart = self.compare(">", gap, self.floats("multiply", self.floats("absolute", a), 2.0**-30))
            self._demand_digits(are_ints, self._is_small(a), self._is_small(b), self._are_exact(a, b), are_apart)
        values = [self.value(x, kind) for x in ((b, a) if swapped else (a, b))]
        return self.pure(operation if kind == Kind.FLOAT else f"int_{operation}", Kind.BOOL, *values)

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
            return x if x.kind == Kind.BOOL else self.compare("!=", x, 0)
        if isinstance(x, Row | np.ndarray | Float32 | Unusable):
            raise Misuse(f"a truth is needed here, and not {describe(x)}")
        return bool(x)

    def select(self, condition: Any, a: Any, b: Any) -> Any:
        """One of two numbers, both of which have been worked out."""
        truth, kind = self.truth(condition), widest(a, b)
        if known(truth):
            return a if truth else b
        return self.having(self.pure("select", kind, truth, self.value(a, kind), self.value(b, kind)), own_of(a, b))

    def to_float(self, x: Any) -> Any:
        refuse_duration(x)
        return float(x) if known(x) else self._int_if(self.value(self.bare(x, "__float__"), Kind.FLOAT), False)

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
            row = Row(self.table(entries.astype("<f8" if kind == Kind.FLOAT else "<i8")), kind, 0, entries.shape)
        else:
            return self._choose(sequence, self.ints("index", index, len(sequence)))
        place = self.ints("index", index, row.shape[0])
        if not known(row.offset):
            place = self.binary("+", self.binary("*", row.offset, row.shape[0]), place)
        if len(row.shape) > 1:
            return Row(row.table, row.kind, place, row.shape[1:])
        return self.checked("look_up", row.kind, place, literal=row.table)

    def _choose(self, items: Any, index: Value) -> Any:
        if all(isinstance(item, tuple | list) and len(item) == len(items[0]) for item in items):
            return type_for(tuple, items)(self._choose(column, index) for column in zip(*items))
        if known(items) and own_of(*items):
            return self.element(items, index)
        chosen = items[0]
        for place, item in enumerate(items[1:], 1):
            chosen = self.select(self.compare("==", index, place), item, chosen)
        return chosen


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
