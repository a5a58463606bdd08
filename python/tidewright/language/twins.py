"""No record says whether a whole number was an int or a float, and only a float has a minus zero.

So a job that goes on works out a twin of each value that depends on it, with the other type. It fails if they part.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace

from .arithmetic import Arithmetic
from .builder import Block, Instruction, Kind, Value

_KEEP_EVERY_BIT = ("set_keyword", "set_position", "column")


class Twins:
    def __init__(self, b: Arithmetic, code: list[Instruction], words: range, seeded: Mapping[Value, Value]) -> None:
        """`code` is all that is needed of the routines, flattened. `words` are the places of the keywords that hold
        the types, and their twins' follow them. `seeded` has the twins of what the seed routine stores there."""
        self._b, self._code, self._words, self._seeded = b, code, words, seeded
        self._twins = dict(seeded)
        while True:
            known = len(self._twins)
            for each in code:
                if self._loads_types(each) or self._is_copied(each) and self._has_twins(each.arguments):
                    for x in each.arguments[:1] if each.operation == "assign" else each.results:
                        self._twins.setdefault(x, Value(x.kind, x.block))
            if len(self._twins) == known:
                break

    def may_part(self) -> bool:
        """Whether a type decides the sign of a zero anywhere, as in Arithmetic._without_minus_zero."""
        sums = {each.results[0]: each.arguments[0] for each in self._code if each.operation == "add"}
        choices = (each.arguments for each in self._code if each.operation == "select")
        return any(is_int in self._twins and sums.get(plus_zero) is x for is_int, plus_zero, x in choices)

    def add_to(self, routines: Iterable[Block], complaint: str) -> None:
        added: dict[Instruction, Block] = {}
        for each in self._code:
            with self._b.routine() as added[each]:
                self._accompany(each, complaint)

        def splice(block: Block) -> None:
            code, block.code = block.code, []
            for item in code:
                if isinstance(item, Block):
                    splice(item)
                block.code += [added[item], item] if isinstance(item, Instruction) and item in added else [item]

        for routine in routines:
            splice(routine)

    def _loads_types(self, each: Instruction) -> bool:
        return each.operation == "keyword" and each.literal in self._words

    @staticmethod
    def _is_copied(each: Instruction) -> bool:
        return each.pure or each.operation == "assign"

    def _has_twins(self, values: list[Value]) -> bool:
        return any(x in self._twins for x in values)

    def _accompany(self, each: Instruction, complaint: str) -> None:
        b = self._b
        results, arguments = ([self._twins.get(x, x) for x in side] for side in (each.results, each.arguments))
        twin = replace(each, results=results, arguments=arguments)
        if self._loads_types(each) or each.operation == "set_keyword" and each.literal in self._words:
            b.open[-1].code.append(replace(twin, literal=each.literal + len(self._words)))
        elif self._is_copied(each):
            made = each.results or each.arguments[:1]
            if self._has_twins(made) and made[0] not in self._seeded:
                b.open[-1].code.append(twin)
        elif each.operation != "demand":
            for x in filter(self._twins.__contains__, each.arguments):
                agree = b.opposite(self._differ(x, self._twins[x], each.operation in _KEEP_EVERY_BIT))
                b.emit("demand", [], agree, text=complaint, where=each.where)

    def _differ(self, x: Value, y: Value, in_any_bit: bool) -> Value:
        b = self._b
        if x.kind != Kind.FLOAT:
            return b.pure("int_not_equal", Kind.BOOL, x, y)

        def are_unequal(one: Value, other: Value) -> Value:
            return b.pure("not_equal", Kind.BOOL, one, other)

        is_a_number = b.either(b.pure("equal", Kind.BOOL, x, x), b.pure("equal", Kind.BOOL, y, y))
        in_sign = in_any_bit and are_unequal(b.floats("copysign", 1.0, x), b.floats("copysign", 1.0, y))
        differ: Value = b.both(is_a_number, b.either(are_unequal(x, y), in_sign))
        return differ
