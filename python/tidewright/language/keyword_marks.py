"""What a keyword's number is in Python, carried from one run of a routine to the next."""

from collections.abc import Collection, Mapping
from typing import Any

from .arithmetic import Arithmetic
from .builder import Instruction, Kind, Marks, Value, common_marks, marked, own_of, settled_marks, unmarked
from .zero_signs import shows_a_sign, with_one_whole_number

_BITS = 63


class KeywordMarks:
    """Learns as the routines are compiled, and they are compiled again until it has `settled`.

    A mark that varies, and that some result depends on, takes a bit of a hidden keyword after all the others.
    """

    def __init__(self, starting: Mapping[str, Any]) -> None:
        self._always = {name: settled_marks(value) for name, value in starting.items()}  # as from common_marks
        self._kept: list[tuple[str, str]] = []  # keywords and the names of their marks
        self._lacking: dict[Value, tuple[str, str]] = {}  # stand-ins for those that vary and are not kept
        self._stepped: dict[str, Marks] = {}  # as from common_marks, of the keywords that a step may set
        self._are_ints: dict[str, list[Value]] = {}  # by keyword, where its mark `is_int` was loaded
        self._signed: set[str] = set()  # those for which that mark may show in the sign of a zero
        self._told_by_value: set[int] = set()  # places of keywords that are ints just if they are whole
        self._has_changed = False

    def hidden(self) -> list[str]:
        return ["(types)"] * len(self._kept[::_BITS])

    def loaded(self, b: Arithmetic, name: str, value: Value, first_hidden: int) -> Value:
        def load(mark: str) -> Any:
            if (name, mark) not in self._kept:
                (stand_in,) = b.emit("variable", [Kind.BOOL], b.value(False, Kind.BOOL), pure=True)
                self._lacking[stand_in] = name, mark
                return stand_in
            place, bit = divmod(self._kept.index((name, mark)), _BITS)
            (word,) = b.emit("keyword", [Kind.INT], literal=first_hidden + place, pure=True)
            truth = b.truth(b.binary("&", word, 1 << bit))
            if mark == "is_int":
                self._are_ints.setdefault(name, []).append(truth)
            return truth

        always = self._always[name]._asdict()
        return marked(value, Marks(*(load(mark) if its is None else its for mark, its in always.items())), value.own)

    def note(self, name: str, value: Any) -> None:
        marks = common_marks(settled_marks(value), self._always[name])
        self._has_changed |= marks != self._always[name]
        self._always[name] = marks

    def note_step(self, values: Mapping[str, Any]) -> None:
        stepped = {name: settled_marks(value) for name, value in values.items()}
        self._has_changed |= bool(self._kept) and stepped != self._stepped
        self._stepped = stepped

    def note_code(self, code: list[Instruction], step: list[Instruction]) -> None:
        """All the routines, and the step after the constants. They are flattened."""
        told = with_one_whole_number(step) if self._kept else set()
        self._has_changed |= not told <= self._told_by_value
        self._told_by_value |= told
        loads, self._are_ints = self._are_ints, {}
        signed = {name for name in loads if shows_a_sign(code, [x.itself() for x in loads[name]], len(self._always))}
        self._has_changed |= not signed <= self._signed
        self._signed |= signed

    def as_brought(self, b: Arithmetic, name: str, value: Any, place: int, kind: Kind) -> Any:
        """A seeded keyword. Records hold no marks, so one from an earlier job gets those that every step leaves."""
        kept = {mark for keyword, mark in self._kept if keyword == name}
        if not kept or name not in self._stepped:
            return value
        is_brought, left = b.checked("is_brought", Kind.BOOL, b.value(place, Kind.INT)), self._stepped[name]
        unknown = {mark for mark in kept if getattr(left, mark) is None}
        if unknown & {"is_truth", "is_numpys"} and False not in (left.is_truth, left.is_numpys):
            b.forbid(
                is_brought,
                f"cannot go on with `{name}`, since no record says whether it held one of numpy's truths, which add "
                "up in their own way; set it with bool(...), int(...) or float(...)",
            )
        marks = b.marks_as(value, kind)._asdict()
        if "is_int" in unknown and kind == Kind.FLOAT:
            number = unmarked(b.value(value, kind))
            is_whole = b.both(is_brought, b.compare("==", b.binary("-", number, b.floats("floor", number)), 0))
            if place in self._told_by_value:
                marks["is_int"] = b.either(is_whole, marks["is_int"])
            elif name in self._signed:
                b.forbid(
                    is_whole,
                    f"cannot go on with `{name}`, since no record says whether it held an int or a float, and only a "
                    "float has a minus zero; set it with float(...)",
                )
        for mark in sorted(kept - unknown):
            is_left = getattr(left, mark)
            marks[mark] = b.either(is_brought, marks[mark]) if is_left else b.both(b.opposite(is_brought), marks[mark])
        return marked(b.value(value, kind), Marks(**marks), own_of(value))

    def store(self, b: Arithmetic, values: Mapping[Any, Any], first_hidden: int) -> None:
        for place in range(len(self.hidden())):
            word = b.value(0, Kind.INT)
            for bit, (name, mark) in enumerate(self._kept[place * _BITS :][:_BITS]):
                word = b.binary("|", word, b.select(getattr(b.marks_as(values[name], Kind.FLOAT), mark), 1 << bit, 0))
            b.emit("set_keyword", [], unmarked(word), literal=first_hidden + place)

    def settled(self, used: Collection[Value]) -> bool:
        """Given the values that the program just compiled depends on."""
        wanted = dict.fromkeys(mark for stand_in, mark in self._lacking.items() if stand_in in used)
        has_settled = not wanted and not self._has_changed
        self._kept, self._lacking, self._has_changed = [*self._kept, *wanted], {}, False
        return has_settled
