"""Where a keyword's value tells whether a step left an int or a float. Only a float has a minus zero."""

import numpy as np

from .builder import Instruction, Kind, Value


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


def bound_of(step: list[Instruction], number: Value, is_int: Value) -> float | None:
    """The constant, if it is an int just when it has that value: as after max(0, x), which never gives 0.0."""
    makers = {each.results[0]: each for each in step if each.results}

    def parts(x: Value, operation: str) -> list[Value]:
        return makers[x].arguments if x in makers and makers[x].operation == operation else []

    def bits(x: Value) -> int | None:
        return makers[x].literal if x in makers and makers[x].operation == "constant" else None

    choice, types = parts(number, "select"), parts(is_int, "select")
    if not choice or not types or choice[0] is not types[0] or [bits(x) for x in types[1:]] != [0, 1]:
        return None
    if set(parts(choice[0], "less")) != set(choice[1:]) or (bound := bits(choice[2])) is None:
        return None
    return float(np.int64(bound).view(np.float64))
