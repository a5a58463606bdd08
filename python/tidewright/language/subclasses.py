"""Numbers of a subclass of float, of int or of one of numpy's types. Only their values can be compiled."""

import functools
import inspect
from typing import Any

import numpy as np

Methods = frozenset[str]

_OPERATORS = "add sub mul truediv floordiv mod divmod pow lshift rshift and or xor".split()
_OTHERS = "lt le gt ge eq ne neg pos abs invert bool int float index round floor ceil trunc".split()
_SPECIAL = [f"__{name}__" for name in _OTHERS + [side + name for name in _OPERATORS for side in ("", "r", "i")]]
OF_NUMPY = ("__array__", "__array_ufunc__", "__array_function__", "round", "clip")


def _base_of(kind: type) -> Any:
    return next(base for base in kind.__mro__ if base.__module__ in ("builtins", "numpy"))


@functools.cache
def _overridden(kind: type) -> Methods:
    def is_own(name: str) -> bool:
        its, usual = (next((vars(c)[name] for c in k.__mro__ if name in vars(c)), ()) for k in (kind, _base_of(kind)))
        is_a_flags = inspect.isfunction(its) and its.__module__ == "enum"
        return its is not usual and (not is_a_flags or name == "__invert__")  # a flag's others give the usual values

    return frozenset(filter(is_own, [*_SPECIAL, *OF_NUMPY]))


def value_of(x: Any) -> Any:
    """As one of Python's own numbers, without asking its class."""
    if isinstance(x, np.generic):
        return _base_of(type(x)).item(x)
    return x if isinstance(x, bool) else float.__float__(x) if isinstance(x, float) else int.__int__(x)


def methods_of(x: Any) -> Methods:
    """Those that Python would call in place of a plain number's."""
    if not isinstance(x, int | float | np.integer | np.floating):
        return frozenset()
    kind: type = type(x)
    methods = _overridden(kind)
    if "__index__" in methods and isinstance(x, np.integer) and x.__index__() != value_of(x):  # numpy's operators ask it
        return frozenset(_SPECIAL)
    if "__float__" in methods and repr(float(x)) == repr(float(value_of(x))):
        return methods - {"__float__"}
    return methods
