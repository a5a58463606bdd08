"""Where the sign of a zero can become a difference in value. An integer has no minus zero, and a float has."""

from collections.abc import Collection

import numpy as np

from .builder import Instruction, Kind, Value

# A divisor is left out: sound steps keep it from being zero, in ways that cannot be seen here.
_SHOW_THE_SIGN = {"atan2": (0, 1), "copysign": (1,)}  # of these arguments
_SUMS = {"add", "subtract", "multiply_add"}
_LOSE_THE_SIGN = {"absolute", "exp", "exp2", "cos", "cosh", "hypot", "log", "log2", "log10"}


def shows_a_sign(code: list[Instruction], deciding: Collection[Value], keywords: int) -> bool:
    """Whether these truths may decide the sign of a zero on which a value depends. The routines are flattened."""
    reached: set[Value | int] = set(deciding)  # and the places of keywords
    while True:
        known = len(reached)
        for each in code:
            operation, are_reached = each.operation, [x in reached for x in each.arguments]
            if any(are_reached[place] for place in _SHOW_THE_SIGN.get(operation, ())):
                return True
            if operation == "keyword" and each.literal in reached:
                reached.update(each.results)
            elif not any(are_reached) or operation in _LOSE_THE_SIGN:
                continue
            elif operation == "set_keyword" and each.literal < keywords:
                reached.add(each.literal)
            elif operation == "assign":
                reached.add(each.arguments[0])
            elif operation not in _SUMS or (any(are_reached[:-1]) and are_reached[-1]):
                of_floats = all(x.kind == Kind.FLOAT for x in each.arguments)  # as a comparison is
                reached.update(x for x in each.results if x.kind == Kind.FLOAT or not of_floats)
        if len(reached) == known:
            return False


def with_one_whole_number(step: list[Instruction]) -> set[int]:
    """The places of the keywords that are set to one of some constants, of which a single one is whole."""
    makers: dict[Value, list[Instruction]] = {}
    for each in step:
        for value in each.arguments[:1] if each.operation == "assign" else each.results:
            makers.setdefault(value, []).append(each)

    def count(x: Value, seen: set[Value]) -> float:
        if x in makers and makers[x][0].operation == "constant" and x.kind == Kind.FLOAT:
            return float(np.int64(makers[x][0].literal).view(np.float64)).is_integer()
        if x in seen or x not in makers or makers[x][0].operation not in ("select", "variable"):
            return np.inf
        seen.add(x)
        return sum(
            count(y, seen)
            for each in makers[x][x.starts_unset :]
            for y in each.arguments[each.operation != "variable" :]
        )

    return {each.literal for each in step if each.operation == "set_keyword" and count(each.arguments[0], set()) == 1}
