"""The functions of math, numpy and the builtins that a physics may call."""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from .api import Misuse
from .builder import Float32, Kind, Row, Value, kind_of, marks_of, own_of
from .arithmetic import Arithmetic, array_of, known, refuse_own, widest
from .subclasses import OF_NUMPY, value_of

Rule = Callable[..., Any]  # takes the Arithmetic, and then the function's own arguments

_OUTSIDE = "gave a function of math a number outside its domain, or made it overflow"


def items_of(b: Arithmetic, sequence: Any) -> list[Any]:
    if isinstance(sequence, Row):
        return [b.element(sequence, index) for index in range(sequence.shape[0])]
    if not isinstance(sequence, tuple | list | range | np.ndarray):
        raise Misuse("this is not a tuple, a list, a range or an array")
    if len(sequence) > 4096:
        raise Misuse("this is too long to unroll; write `for i in range(len(table))`, and use table[i]")
    return list(sequence)


def _one(operation: str) -> Rule:
    return lambda b, x, /: b.floats(operation, b.value(x, Kind.FLOAT))


def _two(operation: str) -> Rule:
    return lambda b, x, y, /: b.floats(operation, x, y)


def _operator(symbol: str) -> Rule:
    return lambda b, x, y, /: b.binary(symbol, x, y)


def _to_whole(operation: str) -> Rule:
    return lambda b, x, /: b.to_int(x if widest(x) < Kind.FLOAT else b.floats(operation, x))


def _absolute(b: Arithmetic, x: Any, /) -> Any:
    x = b.bare(x, "__abs__")
    if known(x):
        return abs(b.binary("*", x, 1))
    return b.floats("absolute", x) if widest(x) == Kind.FLOAT else b.select(b.compare("<", x, 0), b.negate(x), x)


def _builtin_absolute(b: Arithmetic, x: Any, /) -> Any:
    size = b.mark(_absolute(b, x), is_truth=False)
    return b.mark(b.select(b.is_numpys_truth(x), b.bare(x), size), is_numpys=marks_of(x).is_numpys)


def _promoted(b: Arithmetic, chosen: Any, *numbers: Any) -> Any:
    """numpy gives one of these the type that would hold them all."""
    if not (is_int := b.both(*(marks_of(x).is_int for x in numbers))):
        return b.mark(b.to_float(b.mark(chosen, is_complex=False)), is_complex=marks_of(chosen).is_complex)
    kind, is_truth = widest(*numbers), b.both(*(marks_of(x).is_truth for x in numbers))
    is_rounded = b.both(is_int, b.marks_as(chosen, kind).is_rounded)
    chosen = b.to_float(chosen) if kind == Kind.FLOAT else b.to_int(chosen) if kind == Kind.INT else chosen
    return b.mark(chosen, is_int=is_int, is_rounded=is_rounded, is_truth=is_truth)


def _extreme(symbol: str) -> Rule:
    def rule(b: Arithmetic, *items: Any) -> Any:
        numbers = items_of(b, items[0]) if len(items) == 1 else items
        return functools.reduce(lambda best, x: b.select(b.compare(symbol, x, best), x, best), numbers)

    return rule


def _is_nan(b: Arithmetic, x: Any, /) -> Any:
    return b.compare("!=", x, x)


def _numpy_extreme(symbol: str, keeps_nan: bool) -> Rule:
    def rule(b: Arithmetic, x: Any, y: Any, /) -> Any:
        chosen = b.select(b.binary("|", b.compare(symbol, x, y), _is_nan(b, x if keeps_nan else y)), x, y)
        return _promoted(b, chosen, x, y)

    return rule


def _clip(b: Arithmetic, a: Any, a_min: Any, a_max: Any) -> Any:
    tie = "" if a_min is None or a_max is None else "="  # which of 0.0 and -0.0 numpy takes
    a = a if a_min is None else _numpy_extreme(">" + tie, True)(b, a, a_min)
    return a if a_max is None else _numpy_extreme("<" + tie, True)(b, a, a_max)


def _sign(b: Arithmetic, x: Any, /) -> Any:
    sign = b.binary("-", b.compare(">", x, 0), b.compare("<", x, 0))
    if widest(x) < Kind.FLOAT:
        return sign
    return b.mark(b.select(_is_nan(b, x), b.to_float(x), b.to_float(sign)), is_int=marks_of(x).is_int)


def _log(b: Arithmetic, x: Any, base: Any = None, /) -> Any:
    log = _strict(_one("log"))
    if base is None:
        return log(b, x)
    above, below = log(b, x), log(b, base)
    b.demand(b.compare("!=", below, 0), "gave math.log the base 1")
    return b.binary("/", above, below)


def _rounding(operation: str) -> Rule:
    return lambda b, x, /: (
        x if widest(x) < Kind.FLOAT else b.mark(b.floats(operation, x), is_truth=marks_of(x).is_truth)
    )


def _numpy_round(b: Arithmetic, x: Any, /) -> Any:
    rounded = x if widest(x) < Kind.FLOAT else b.floats("rint", x)
    return (
        b.select(marks_of(x).is_truth, b.to_float(x), rounded) if widest(x) != Kind.INT else b.mark(x, is_truth=False)
    )


def _numpy_fmod(b: Arithmetic, x: Any, y: Any, /) -> Any:
    if widest(x, y) == Kind.FLOAT:
        return b.fmod(x, y)
    rest = b.binary("%", x, y)
    signs_differ = b.binary("^", b.compare("<", x, 0), b.compare("<", y, 0))
    return b.binary("-", rest, b.select(b.binary("&", signs_differ, b.truth(rest)), y, 0))


def _hypot(b: Arithmetic, x: Any, y: Any, /, *more: Any) -> Any:
    return functools.reduce(functools.partial(b.floats, "hypot"), (x, y, *more))


def _interp(b: Arithmetic, x: Any, xp: Any, fp: Any, left: Any = None, right: Any = None) -> Any:
    points, values = array_of(xp).astype("<f8"), array_of(fp).astype("<f8")
    if points.ndim != 1 or points.shape != values.shape:
        raise Misuse("np.interp needs two tables of one dimension, and of the same length")
    if not np.all(np.diff(points) >= 0) or not np.all(np.isfinite(points)):
        raise Misuse("np.interp's points must be finite and ascending, or numpy gives nonsense; reverse both tables")
    table = b.table(np.concatenate([points, values]))
    result = b.pure("interpolate", Kind.FLOAT, b.value(x, Kind.FLOAT), literal=table)
    for symbol, edge, beyond in (("<", points[0], left), (">", points[-1], right)):
        result = result if beyond is None else b.select(b.compare(symbol, x, edge), b.to_float(beyond), result)
    return result


def _length(b: Arithmetic, sequence: Any, /) -> int:
    return sequence.shape[0] if isinstance(sequence, Row) else len(sequence)


def _sum(b: Arithmetic, items: Any, /, start: Any = 0) -> Any:
    return functools.reduce(functools.partial(b.operate, "+"), items_of(b, items), start)


def _float(b: Arithmetic, x: Any, /) -> Any:
    return float(x) if isinstance(x, np.timedelta64) else b.to_float(x)


def _range(b: Arithmetic, *bounds: Any) -> range:
    if any(isinstance(bound, Value) for bound in bounds):
        raise Misuse("a range that differs between particles can only be used as in `for i in range(n)`")
    return range(*bounds)


def _strict(rule: Rule) -> Rule:
    """math raises an exception where numpy makes NaN of numbers, or infinity of finite ones."""

    def strict(b: Arithmetic, *arguments: Any) -> Any:
        result = rule(b, *arguments)
        fine, is_number = _is_finite(b, result), b.compare("==", result, result)
        for x in arguments:
            is_endless = b.binary("^", _is_finite(b, x), True)
            fine = b.binary("|", fine, b.select(is_number, is_endless, _is_nan(b, x)))
        b.demand(fine, _OUTSIDE)
        return result

    return strict


def _circular(operation: str) -> Rule:
    def rule(b: Arithmetic, x: Any, /) -> Any:
        b.demand(b.compare("!=", b.floats("absolute", x), math.inf), _OUTSIDE)
        return b.floats(operation, x)

    return rule


def _square_root(b: Arithmetic, x: Any, /) -> Any:
    b.demand(b.binary("^", b.compare("<", x, 0), True), "gave math.sqrt a negative number")
    return b.floats("sqrt", x)


def _is_finite(b: Arithmetic, x: Any, /) -> Any:
    return math.isfinite(x) if known(x) else b.compare("<", b.floats("absolute", x), math.inf)


def _truths(symbol: str, start: bool) -> Rule:
    return lambda b, items, /: functools.reduce(
        functools.partial(b.binary, symbol), map(b.truth, items_of(b, items)), start
    )


_MATHS = {
    **{name: name for name in "exp exp2 expm1 log10 log1p log2 cbrt sqrt sin cos tan sinh cosh tanh".split()},
    **{name: name for name in "asin acos atan asinh acosh atanh erf erfc lgamma".split()},
    **{f"arc{name}": f"a{name}" for name in "sin cos tan sinh cosh tanh".split()},
    "gamma": "tgamma",
    "fabs": "absolute",
}

RULES: dict[Any, Rule] = {
    **{getattr(m, name): _one(its) for name, its in _MATHS.items() for m in (math, np) if name in vars(m)},
    **{getattr(math, name): _to_whole(name) for name in ("floor", "ceil", "trunc")},
    **{getattr(np, name): _rounding(name) for name in ("floor", "ceil", "trunc")},
    **{getattr(np, name): _one(name) for name in ("rint", "log")},
    **{getattr(math, name): _circular(name) for name in ("sin", "cos", "tan")},
    **dict.fromkeys((math.atan2, np.arctan2), _two("atan2")),
    **dict.fromkeys((math.copysign, np.copysign), _two("copysign")),
    **dict.fromkeys((math.radians, np.radians, np.deg2rad), lambda b, x, /: b.binary("*", x, math.pi / 180)),
    **dict.fromkeys((math.degrees, np.degrees, np.rad2deg), lambda b, x, /: b.binary("*", x, 180 / math.pi)),
    **dict.fromkeys((math.isnan, np.isnan), _is_nan),
    **dict.fromkeys((math.isinf, np.isinf), lambda b, x, /: b.compare("==", b.floats("absolute", x), math.inf)),
    **dict.fromkeys((math.isfinite, np.isfinite), _is_finite),
    **dict.fromkeys((float, np.float64), _float),
    **dict.fromkeys((int, np.int64), lambda b, x, /: b.to_int(x)),
    pow: lambda b, x, y, /: b.operate("**", x, y),
    np.power: _operator("**"),
    abs: _builtin_absolute,
    np.abs: lambda b, x, /: _builtin_absolute(b, b.mark(x, is_numpys=True)),
    math.fmod: _two("fmod"),
    np.fmod: _numpy_fmod,
    math.pow: _two("pow"),
    math.sqrt: _square_root,
    math.log: _log,
    math.hypot: _hypot,
    np.hypot: _two("hypot"),
    np.mod: _operator("%"),
    np.round: _numpy_round,
    np.square: lambda b, x, /: b.binary("*", x, x),
    np.minimum: _numpy_extreme("<", keeps_nan=True),
    np.maximum: _numpy_extreme(">", keeps_nan=True),
    np.fmin: _numpy_extreme("<=", keeps_nan=False),
    np.fmax: _numpy_extreme(">=", keeps_nan=False),
    np.clip: _clip,
    np.sign: _sign,
    np.where: lambda b, condition, x, y, /: _promoted(b, b.select(condition, x, y), x, y),
    np.interp: _interp,
    np.float32: lambda b, x, /: Float32(x),
    np.logical_and: lambda b, x, y, /: b.binary("&", b.truth(x), b.truth(y)),
    np.logical_or: lambda b, x, y, /: b.binary("|", b.truth(x), b.truth(y)),
    np.logical_not: lambda b, x, /: b.binary("^", b.truth(x), True),
    any: _truths("|", False),
    all: _truths("&", True),
    bool: lambda b, x, /: b.truth(x),
    round: _to_whole("rint"),
    divmod: lambda b, x, y, /: (b.operate("//", x, y), b.operate("%", x, y)),
    min: _extreme("<"),
    max: _extreme(">"),
    sum: _sum,
    len: _length,
    range: _range,
    tuple: lambda b, items, /: tuple(items_of(b, items)),
    list: lambda b, items, /: items_of(b, items),
}
_RAISING = "exp exp2 expm1 log2 log10 log1p pow fmod asin acos acosh atanh sinh cosh gamma lgamma".split()
RULES |= {getattr(math, name): _strict(RULES[getattr(math, name)]) for name in _RAISING}

# These use up a generator at once, so it is as good as a list.
CONSUMERS = (min, max, sum, tuple, list)

# These work by a number's operators, or by a method that their rule knows.
_BY_OPERATORS = (*CONSUMERS, abs, pow, any, all, bool, float, int)


def argument_for(b: Arithmetic, function: Any, x: Any) -> Any:
    """The others ask a number's class for one method, or else take its value."""
    if function in _BY_OPERATORS or not own_of(x):
        return x
    if function is divmod:
        return b.bare(x, "__divmod__", "__rdivmod__")
    if function in (round, math.floor, math.ceil, math.trunc):
        return b.bare(x, f"__{function.__name__}__")
    if function is range or getattr(function, "__self__", None) is math and isinstance(x, float):
        return b.bare(x)
    if getattr(function, "__self__", None) is math:
        return b.to_float(x)
    refuse_own(x, *(name for name in OF_NUMPY if name.startswith("__") or name == function.__name__))
    if known(x):
        return value_of(function(x) if function in (np.float64, np.int64) else np.asarray(x)[()])
    return b.bare(x, "__float__", *(["__int__"] if widest(x) < Kind.FLOAT or function is np.int64 else []))


def result_of(b: Arithmetic, function: Any, x: Any) -> Any:
    """numpy's functions give numpy's numbers, and those of math give Python's."""
    if function in (*CONSUMERS, abs, pow) or kind_of(x) is None:
        return x
    return b.mark(x, is_numpys=getattr(np, function.__name__, None) is function)


def remedy_for(function: Any) -> str:
    """For a function that cannot be called."""
    owner = getattr(function, "__self__", None)
    module = f"{getattr(function, '__module__', None)} {type(owner).__module__}"
    if "random" in module or "secrets" in module:
        return "its numbers would differ from node to node; use p.uniform() or p.normal()"
    if function is print or function is breakpoint:
        return "nodes have no Python; remove it, or try the physics in plain Python with its .debug(...)"
    if isinstance(owner, list | dict | set):
        return "lists and dicts cannot be changed or searched here; make a new one, as in `items = items + [x]`"
    return (
        "work it out outside the function, or make a table of it for np.interp; "
        "docs/python-physics.md lists what can be called"
    )
