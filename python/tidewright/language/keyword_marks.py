"""What a keyword's number is in Python, carried from one run of a routine to the next."""

from collections.abc import Collection, Mapping
from typing import Any

from .arithmetic import Arithmetic
from .builder import Block, Instruction, Kind, Marks, Value, common_marks, marked, own_of, settled_marks, unmarked
from .twins import Twins
from .zero_signs import bound_of, with_one_whole_number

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
        self._left: Mapping[str, Any] = {}  # their values after it
        self._bounds: dict[str, float] = {}  # of keywords that are ints just if they have this value
        self._in_doubt: dict[str, Any] = {}  # for which particles nothing tells whether they brought an int
        self._seeded: dict[Value, Value] = {}  # as Twins takes it
        self._has_twins = False
        self._told_by_value: set[int] = set()  # places of keywords that are ints just if they are whole
        self._has_changed = False

    def hidden(self) -> list[str]:
        return ["(types)"] * len(self._kept[::_BITS]) * (2 if self._has_twins else 1)

    def loaded(self, b: Arithmetic, name: str, value: Value, first_hidden: int) -> Value:
        def load(mark: str) -> Any:
            if (name, mark) not in self._kept:
                (stand_in,) = b.emit("variable", [Kind.BOOL], b.value(False, Kind.BOOL), pure=True)
                self._lacking[stand_in] = name, mark
                return stand_in
            place, bit = divmod(self._kept.index((name, mark)), _BITS)
            (word,) = b.emit("keyword", [Kind.INT], literal=first_hidden + place, pure=True)
            return b.truth(b.binary("&", word, 1 << bit))

        always = self._always[name]._asdict()
        return marked(value, Marks(*(load(mark) if its is None else its for mark, its in always.items())), value.own)

    def note(self, name: str, value: Any) -> None:
        marks = common_marks(settled_marks(value), self._always[name])
        self._has_changed |= marks != self._always[name]
        self._always[name] = marks

    def note_step(self, values: Mapping[str, Any]) -> None:
        stepped = {name: settled_marks(value) for name, value in values.items()}
        self._has_changed |= bool(self._kept) and stepped != self._stepped
        self._stepped, self._left = stepped, values

    def note_code(self, step: list[Instruction]) -> None:
        """The step after the constants, flattened."""
        told = with_one_whole_number(step) if self._kept else set()
        self._has_changed |= not told <= self._told_by_value
        self._told_by_value |= told
        bounds = {
            name: bound
            for name, x in self._left.items()
            if (name, "is_int") in self._kept and isinstance(x, Value) and isinstance(x.marks.is_int, Value)
            if (bound := bound_of(step, x.itself(), x.marks.is_int.itself())) is not None
        }
        self._has_changed |= bounds != self._bounds
        self._bounds = bounds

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
            elif name in self._bounds:
                is_at_its_bound = b.both(is_brought, b.compare("==", number, self._bounds[name]))
                marks["is_int"] = b.either(is_at_its_bound, b.both(b.opposite(is_brought), marks["is_int"]))
            else:
                self._in_doubt[name] = is_whole
        for mark in sorted(kept - unknown):
            is_left = getattr(left, mark)
            marks[mark] = b.either(is_brought, marks[mark]) if is_left else b.both(b.opposite(is_brought), marks[mark])
        return marked(b.value(value, kind), Marks(**marks), own_of(value))

    def store(self, b: Arithmetic, values: Mapping[Any, Any], first_hidden: int, seeds: bool = False) -> None:
        for place in range(len(self.hidden())):
            word = doubts = b.value(0, Kind.INT)
            for bit, (name, mark) in enumerate(self._kept[place * _BITS :][:_BITS]):
                word = b.binary("|", word, b.select(getattr(b.marks_as(values[name], Kind.FLOAT), mark), 1 << bit, 0))
                if seeds and mark == "is_int" and name in self._in_doubt:
                    doubts = b.binary("|", doubts, b.select(self._in_doubt[name], 1 << bit, 0))
            if seeds:  # a copy, since the word may be a constant that others share
                (word,) = b.emit("variable", [Kind.INT], unmarked(word), pure=True)
                self._seeded[word] = unmarked(b.binary("^", word, doubts))
            b.emit("set_keyword", [], unmarked(word), literal=first_hidden + place)

    def add_twins(self, b: Arithmetic, routines: Collection[Block], needed: list[Instruction]) -> None:
        """Once it has settled. `needed` is the routines' code."""
        first = len(self._always)
        twins = Twins(b, needed, range(first, first + len(self.hidden())), self._seeded)
        self._has_twins = bool(self._in_doubt) and twins.may_part()
        if self._has_twins:
            names = " or ".join(f"`{name}`" for name in self._in_doubt)
            twins.add_to(
                routines,
                f"cannot go on with {names}, since no record says whether it held an int or a float, and only a "
                "float has a minus zero; set it with float(...)",
            )

    def settled(self, used: Collection[Value]) -> bool:
        """Given the values that the program just compiled depends on."""
        wanted = dict.fromkeys(mark for stand_in, mark in self._lacking.items() if stand_in in used)
        has_settled = not wanted and not self._has_changed
        self._kept, self._lacking, self._has_changed = [*self._kept, *wanted], {}, False
        if not has_settled:
            self._in_doubt, self._seeded = {}, {}
        return has_settled
