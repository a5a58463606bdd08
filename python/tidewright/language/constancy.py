"""Which recorded columns cannot change during a particle's life. Only those can tell a footprint's receptors apart."""

from collections.abc import Collection

from .builder import Instruction, Value


def changed_keywords(step: list[Instruction]) -> set[int]:
    """Their places. The routine is flattened."""
    return {each.literal for each in step if each.operation == "set_keyword"}


def varying_columns(record: list[Instruction], keywords: Collection[int], sampled: Collection[Value]) -> set[int]:
    """The places of those that depend on the position, the time, those keywords or those values of the field."""
    varying: set[Value | Instruction] = set(sampled)  # a block's opening, if the way through the block varies
    while True:
        known = len(varying)
        blocks: list[Instruction] = []
        for each in record:
            if each.operation in ("block", "loop"):
                blocks.append(each)
            elif each.operation == "end":
                blocks.pop()
            elif (
                each.operation in ("position", "time")
                or (each.operation == "keyword" and each.literal in keywords)
                or not varying.isdisjoint([*each.arguments, *blocks])
            ):
                varying.update([each, *(each.arguments[:1] if each.operation == "assign" else each.results)])
                if each.target:
                    varying.add(blocks[-1 - each.literal])
        if len(varying) == known:
            return {each.literal for each in record if each.operation == "column" and each in varying}
