"""Which recorded columns cannot change during a particle's life. Only those can tell a footprint's receptors apart."""

from collections.abc import Collection, Hashable

from .builder import Instruction, Value


def changed_keywords(step: list[Instruction]) -> set[int]:
    """Their places. The routine is flattened."""
    return {each.literal for each in step if each.operation == "set_keyword"}


def _formulas(record: list[Instruction], keywords: Collection[int], sampled: Collection[Value]) -> set[Value]:
    """The values that are one formula of what a particle keeps, whichever way it takes through the routine."""
    sources: dict[Value, list[Value]] = {}
    for each in record:
        if each.operation == "variable":
            sources[each.results[0]] = each.arguments[each.results[0].starts_unset :]
        elif each.operation == "assign":
            sources[each.arguments[0]].append(each.arguments[1])
    made = {x for each in record for x in each.results}
    numbers: dict[Hashable, int] = {}
    formulas: dict[Value, Hashable] = {}

    def formula(x: Value) -> Hashable:
        return formulas.get(x) if x in made else x

    while True:
        known = len(formulas)
        for each in record:
            if len(each.results) != 1 or (x := each.results[0]) in formulas or x in sampled or _moves(each, keywords):
                continue
            choices = {*map(formula, sources.get(x, each.arguments[1:] if each.operation == "select" else []))}
            parts = tuple(map(formula, each.arguments))
            if len(choices) == 1 and None not in choices:
                (formulas[x],) = choices
            elif x not in sources and None not in parts:
                formulas[x] = numbers.setdefault((each.operation, each.literal, parts), len(numbers))
        if len(formulas) == known:
            return set(formulas)


def _moves(each: Instruction, keywords: Collection[int]) -> bool:
    return each.operation in ("position", "time") or (each.operation == "keyword" and each.literal in keywords)


def _following(
    code: list[Instruction], begin: Collection[Instruction], values: Collection[Value], never: Collection[Value] = ()
) -> set[Value | Instruction]:
    """All that depends on those instructions or values."""
    reached: set[Value | Instruction] = set(values)  # a block's opening, if the way through the block depends on them
    while True:
        known = len(reached)
        blocks: list[Instruction] = []
        for each in code:
            if each.operation in ("block", "loop"):
                blocks.append(each)
            elif each.operation == "end":
                blocks.pop()
            elif each in begin or not reached.isdisjoint([*each.arguments, *blocks]):
                made = each.arguments[:1] if each.operation == "assign" else each.results
                reached.update([each, *(x for x in made if x not in never)])
                if each.target:
                    reached.add(blocks[-1 - each.literal])
        if len(reached) == known:
            return reached


def _places(code: list[Instruction], operation: str, reached: Collection[Value | Instruction]) -> set[int]:
    return {each.literal for each in code if each.operation == operation and each in reached}


def varying_columns(record: list[Instruction], keywords: Collection[int], sampled: Collection[Value]) -> set[int]:
    """The places of those that depend on the position, the time, those keywords or those values of the field."""
    moving = {each for each in record if _moves(each, keywords)}
    return _places(record, "column", _following(record, moving, sampled, _formulas(record, keywords, set(sampled))))


def personal_columns(step: list[Instruction], record: list[Instruction], kept: Collection[int]) -> set[int]:
    """The places of those that depend on the id or on these keywords, which no step changes.

    If one seems to vary too, it may yet be a receptor that is written in a roundabout way.
    """
    keywords = set(kept)

    def reached_in(code: list[Instruction]) -> set[Value | Instruction]:
        loads = {
            each for each in code if each.operation == "id" or each.operation == "keyword" and each.literal in keywords
        }
        return _following(code, loads, ())

    while more := _places(step, "set_keyword", reached_in(step)) - keywords:
        keywords |= more
    return _places(record, "column", reached_in(record))
