"""A condition on stored records, as a program that nodes run for each record of a trajectory in turn.

Its step calls `stop` where the condition is met. Its first keywords are named "=NAME", and hold those variables of
the record. The others last from one record to the next, and begin as zeros.
"""

import inspect
import json
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

from ..command import BadInput
from . import keyword_types
from .api import ALIASES, IDENTITY, Misuse, Record
from .arithmetic import widest
from .builder import Kind, Value, kind_of
from .compiler import Compiler
from .complex_keywords import ComplexKeywords
from .physics import Function
from .program import encoded
from .subclasses import value_of

HISTORY_MAX = 900
HISTORIES_MAX = 3600  # records in all, each of which takes a keyword of the program
_OTHER_NAMES = ALIASES | {name: alias for alias, name in ALIASES.items()}


@dataclass(frozen=True, eq=False)
class Condition:
    function: Function
    keywords: Mapping[str, float] = field(default_factory=dict)


def condition(**keywords: float) -> Callable[[Function], Condition]:
    """@tw.condition(count=0) gives a function of one record keywords that last along each trajectory."""
    for name, value in keywords.items():
        if kind_of(value) is None:
            raise BadInput(f"@tw.condition({name}=...): a keyword is one number")
    return lambda function: Condition(function, {name: value_of(value) for name, value in keywords.items()})


@dataclass
class _Needs:
    """What a condition has been found to use."""

    keywords: dict[str, Kind]
    records: dict[str, int] = field(default_factory=dict)  # by variable: how many before this one
    firsts: list[str] = field(default_factory=list)


class _NeedsMore(Exception):
    """It has been noted, and the condition is compiled again."""


class _Test:
    """The Engine that emits a condition's code."""

    def __init__(self, given: Condition, recorded: Mapping[str, Kind], needs: _Needs) -> None:
        self._given, self._recorded, self._needs = given, recorded, needs
        self.compiler = Compiler()
        self.b = self.compiler.b
        self.keywords: list[str] = []
        self._complex = ComplexKeywords(self.b)
        self.looks_back = dict.fromkeys(needs.records, 0)
        with self.compiler.explaining(), self.b.routine() as self.code:
            self._load()
            result = self.compiler.call(given.function, [Record(self)], {})
            if kind_of(result) is None:
                raise Misuse("a condition must return True or False, on every path")
            self._complex.make_real()
            self._store()
            with self.b.block() as end:
                self.b.leave(end, self.b.truth(result), when=False)
                self.b.emit("stop", [])

    def _keyword(self, name: str, kind: Kind) -> Value:
        self.keywords.append(name)
        return self.b.emit("keyword", [kind], literal=len(self.keywords) - 1, pure=True)[0]

    def _load(self) -> None:
        needs = self._needs
        self._values: dict[str, Any] = {
            name: self._keyword(f"={name}", self._recorded[name])
            if name in self._recorded
            else self.b.emit(name, [Kind.INT if name in IDENTITY else Kind.FLOAT], pure=True)[0]
            for name in needs.records
        }
        has_begun = self._keyword("has begun", Kind.BOOL)

        def lasting(name: str, at_first: Any) -> Any:
            kind = widest(at_first)
            return self.b.select(has_begun, self._keyword(name, kind), self.b.value(at_first, kind))

        self._next: dict[str, Any] = {"has begun": True}
        for name in needs.firsts:
            self._values[f"{name} first"] = self._next[f"{name} first"] = lasting(f"{name} first", self._values[name])
        for name, count in needs.records.items():
            later = self._values[name]
            for earlier in (f"{name} {back}" for back in range(1, count + 1)):
                self._next[earlier] = later
                later = self._values[earlier] = lasting(earlier, self._values[name])
        for name, kind in needs.keywords.items():
            default = self._given.keywords[name]
            self.b.names[name] = keyword_types.loaded(self.b, lasting(name, self.b.value(default, kind)), default)

    def _store(self) -> None:
        kinds = self._needs.keywords
        own = {name: self.b.names[name] for name in kinds}
        if wider := {name: widest(value) for name, value in own.items() if widest(value) > kinds[name]}:
            kinds |= wider
            raise _NeedsMore
        held = {name: self.b.value(value, widest(value)) for name, value in self._next.items()}
        for name, value in own.items():
            held[name] = keyword_types.stored(self.b, name, value, kinds[name], self._given.keywords[name])
        for name, value in held.items():
            self.b.emit("set_keyword", [], value, literal=self.keywords.index(name))

    def call(self, name: str, signature: str, *arguments: Any, text: str = "") -> Any:
        raise Misuse("a condition only looks at records; it cannot move or stop a particle, or draw a random number")

    def note_call(self, physics: Any) -> None:
        """A condition's keywords have no units."""

    def names(self) -> Iterable[str]:
        return dict.fromkeys([*self._recorded, "time", *IDENTITY])

    def get(self, name: str) -> Any:
        """A variable's name may be followed by a space and "first", or a number of records back."""
        if name in self._needs.keywords:
            return self.b.names[name]
        variable, space, when = name.partition(" ")
        if variable not in self.names() and _OTHER_NAMES.get(variable, "") in self.names():
            variable = _OTHER_NAMES[variable]
        if variable not in self.names():
            raise Misuse(f"a record has no `{variable}`, but only {', '.join(self.names())}")
        back = int(when) if when.isdigit() else 0
        if variable + space + when in self._values:
            self.looks_back[variable] = max(self.looks_back[variable], back)
            return self._values[variable + space + when]
        if back > HISTORY_MAX:
            raise Misuse(f"a history has {HISTORY_MAX} records at most")
        # Twice as many, or one that looks back ever further would be compiled once for each record.
        self._needs.records[variable] = max(min(2 * self._needs.records.get(variable, 0), HISTORY_MAX), back)
        self._needs.firsts += [variable] * (when == "first")
        raise _NeedsMore

    def set(self, name: str, value: Any) -> None:
        if name not in self._needs.keywords:
            raise Misuse(f"`{name}` cannot be changed; declare what is to last, as in @tw.condition(highest=0.0)")
        self._complex.set(name, value)


def compile_condition(given: Condition | Function, recorded: Mapping[str, bool]) -> str:
    """`recorded` has the job's variables, as an export names them, and says whether each is an integer."""
    given = given if isinstance(given, Condition) else Condition(given)
    try:
        inspect.signature(given.function).bind(None)
    except (TypeError, ValueError):
        raise BadInput("a condition is a function of one record, as in lambda p: p.lat < 0") from None
    for name in given.keywords.keys() & {*recorded, *_OTHER_NAMES, *IDENTITY, "time", *dir(Record)}:
        raise BadInput(f"@tw.condition({name}=...): that name is taken; choose another")
    kinds = {name: Kind.INT if is_whole else Kind.FLOAT for name, is_whole in recorded.items()}
    needs = _Needs({name: widest(value) for name, value in given.keywords.items()})
    while True:
        try:
            test = _Test(given, kinds, needs)
        except _NeedsMore:
            continue
        if test.looks_back != needs.records:
            needs.records = test.looks_back
            continue
        if sum(needs.records.values()) > HISTORIES_MAX:
            raise BadInput(f"a condition's histories have {HISTORIES_MAX} records in all at most; shorten some")
        program = encoded("the condition", test.compiler, {"step": test.code})
        return json.dumps(program | {"keywords": test.keywords}, separators=(",", ":"))
