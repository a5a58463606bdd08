"""Between two runs of a routine, a keyword is only the number that its record would hold.

Its type follows from that number and from its declaration, so a job that goes on from records equals one long run.
Declared as a float, it is one. Otherwise it is an int while it is whole, and a declared bool is one while it is 0 or 1.
"""

import operator
from typing import Any

import numpy as np

from .arithmetic import Arithmetic, widest
from .builder import Kind, Value, kind_of, marks_of

WHOLE_MAX = 2.0**53  # every float from here on is whole, and stays a float


def as_declared(value: Any, default: float) -> float:
    """In Python itself."""
    if isinstance(default, float):
        return float(value)
    if isinstance(value, np.ndarray):  # np.where gives one, without dimensions
        value = value[()]
    if kind_of(value) == Kind.BOOL:
        value = bool(value)
    elif kind_of(value) != Kind.INT and not (float(value).is_integer() and abs(value) < WHOLE_MAX):
        return float(value)
    whole = int(float(value)) if kind_of(value) == Kind.FLOAT else operator.index(value)
    return bool(whole) if isinstance(default, bool) and whole in (0, 1) else int(whole)


def loaded(b: Arithmetic, held: Value, default: float) -> Any:
    """The same, compiled. `held` is of the widest kind that the keyword is ever given."""
    if widest(default) == held.kind:
        return held
    is_truth = isinstance(default, bool) and b.either(b.compare("==", held, 0), b.compare("==", held, 1))
    if held.kind == Kind.INT:
        return b.mark(held, is_truth=is_truth)
    is_whole = b.both(b.compare("==", held, b.floats("floor", held)), _is_small(b, held))
    return b.mark(held, is_int=is_whole, is_truth=is_truth)


def stored(b: Arithmetic, name: str, value: Any, kind: Kind, default: float) -> Value:
    """What is held of a value, as a number of that kind."""
    held = b.handed_over(value, kind)
    if kind != Kind.FLOAT or widest(default) == Kind.FLOAT:
        return held
    if is_int := marks_of(value).is_int:
        b.demand(
            b.either(b.opposite(is_int), _is_small(b, held)),
            f"cannot keep every digit of an integer beyond 2 ** 53 in `{name}`, which is also given floats; "
            "give it only integers, or declare it as a float",
        )
    return b.floats("add", held, 0.0)  # an int has no minus zero


def _is_small(b: Arithmetic, held: Value) -> Any:
    return b.compare("<", b.floats("absolute", held), WHOLE_MAX)
