"""A whole physics as the text that nodes get. src/physics/program/program.hpp describes it."""

import json
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from . import keyword_types
from .api import IDENTITY, POSITION, Field, Misuse, Particle
from .builder import INSTRUCTIONS_MAX, Block, Float32, Instruction, Kind, Value, describe, own_of
from .compiler import Compiler
from .arithmetic import widest
from .complex_keywords import ComplexKeywords
from .constancy import changed_keywords, personal_columns, varying_columns
from .expressions import PhysicsError
from .physics import Physics, check_parameters, parameters_for

VERSION = 1
_KINDS = {"f": Kind.FLOAT, "i": Kind.INT, "b": Kind.BOOL}


class _Routines:
    """The Engine that emits code."""

    def __init__(self, physics: Physics, parameters: Mapping[str, Any], kinds: dict[str, Kind], skips_printing: bool) -> None:
        self._physics, self._parameters, self.compiler = physics, parameters, Compiler(skips_printing)
        self.compiler.has_a_seed = bool(physics.seeds())
        self.b, self.kinds = self.compiler.b, dict(kinds)
        self._defaults = physics.keywords()
        self.columns: list[dict[str, Any]] = []
        self.sampled: list[Value] = []
        self._complex = ComplexKeywords(self.b)
        self._recording = False
        with self.compiler.explaining():
            self.code = {"seed": self._seed(), "step": self._step()}
        self._physics = physics.calling(self.compiler.called)
        with self.compiler.explaining():
            self.code["record"] = self._record()

    def call(self, name: str, signature: str, *arguments: Any, text: str = "") -> Any:
        if self._recording and name in ("uniform", "normal", "stop"):
            raise Misuse("recording cannot draw a random number or stop a particle; do that in the step")
        takes, gives = ([_KINDS[letter] for letter in side] for side in signature.split(">"))
        values = [self.b.handed_over(x, kind) for x, kind in zip(arguments, takes, strict=True)]
        results = self.b.emit(name, gives, *values, text=text, where=self.b.where())
        self.sampled += results
        return results[0] if len(results) == 1 else tuple(results)

    def names(self) -> Iterable[str]:
        return [*POSITION, "time", *IDENTITY, *self.kinds]

    def note_call(self, physics: Physics) -> None:
        self.compiler.called[physics] = None

    def get(self, name: str) -> Any:
        return self.b.names[name]

    def set(self, name: str, value: Any) -> None:
        if self._recording:
            raise Misuse("recording cannot change the particle; do that in the step")
        if name in self.kinds:
            self._complex.set(name, value)
        else:
            self.b.names[name] = self.b.to_float(self.b.real(value))

    def _load(self) -> dict[Any, Any]:
        def load(operation: str, kind: Kind, literal: int = 0) -> Value:
            return self.b.emit(operation, [kind], literal=literal, pure=True)[0]

        self.b.names |= {name: load("position", Kind.FLOAT, axis) for axis, name in enumerate(POSITION)}
        self.b.names |= {"time": load("time", Kind.FLOAT)} | {name: load(name, Kind.INT) for name in IDENTITY}
        for place, (name, kind) in enumerate(self.kinds.items()):
            self.b.names[name] = keyword_types.loaded(self.b, load("keyword", kind, place), self._defaults[name])
        return dict(self.b.names)

    def _store(self, loaded: dict[Any, Any]) -> None:
        for axis, name in enumerate(POSITION):
            if (value := self.b.names[name]) is not loaded[name]:
                self.b.emit("set_position", [], self.b.value(value, Kind.FLOAT), literal=axis)
        for place, (name, default) in enumerate(self._defaults.items()):
            if (value := self.b.names[name]) is not loaded[name]:
                self.kinds[name] = max(self.kinds[name], widest(value))
                held = keyword_types.stored(self.b, name, value, self.kinds[name], default)
                self.b.emit("set_keyword", [], held, literal=place)

    def _run(self, function: Any, *more: Any) -> Any:
        arguments = [Particle(self), Field(self), *more]
        return self.compiler.call(function, arguments, parameters_for(function, self._parameters, len(arguments)))

    def _seed(self) -> Block:
        with self.b.routine() as routine:
            loaded = self._load()
            for place, (name, value) in enumerate(self._defaults.items()):
                kind = self.kinds[name]
                operation = "starting_float" if kind == Kind.FLOAT else f"starting_{kind.name.lower()}"
                starting = self.b.checked(operation, kind, self.b.value(value, kind), literal=place)
                self.b.names[name] = keyword_types.loaded(self.b, starting, value)
            for function in self._physics.seeds():
                self._run(function)
            self._complex.make_real()
            self._store(loaded)
            self.b.emit("set_time", [], self.b.value(self.get("time"), Kind.FLOAT))
        return routine

    def _step(self) -> Block:
        with self.b.routine() as routine:
            loaded = self._load()
            for function in self._physics.steps():
                self._run(function, self.b.pure("dt", Kind.FLOAT))
            self._complex.make_real()
            self._store(loaded)
        return routine

    def _record(self) -> Block:
        self._recording = True
        with self.b.routine() as routine:
            self._load()
            for each in self._physics.records():
                entries = (
                    self._run(each)
                    if callable(each)
                    else {each: (self.b.to_float(self.get(each)), self._physics.units(each))}
                )
                for name, (number, units) in columns_in(entries).items():
                    self._column(name, number, units)
        return routine

    def _column(self, name: str, number: Any, units: str) -> None:
        is_short = isinstance(number, Float32)
        number = number.number if is_short else number
        kind = Kind.FLOAT if is_short else max(widest(number), Kind.INT)
        number = self.b.to_int(number) if kind == Kind.INT and own_of(number) else number
        self.b.emit("column", [], self.b.handed_over(number, kind), literal=len(self.columns))
        self.columns.append(
            {"name": name, "type": "f32" if is_short else "f64" if kind == Kind.FLOAT else "i64", "units": units}
        )


def columns_in(entries: Any) -> dict[str, tuple[Any, str]]:
    """What a recording function returned, as numbers and units."""
    if not isinstance(entries, dict):
        raise Misuse(f'recording must return a dict such as {{"mass": p.mass}}, and not {describe(entries)}')
    columns = {name: entry if isinstance(entry, tuple) else (entry, "") for name, entry in entries.items()}
    for name, entry in columns.items():
        if len(entry) != 2 or not isinstance(entry[1], str):
            raise Misuse(f'to record `{name}`, give a number, or a number and its units, as in (p.mass, "kg")')
    return columns


def _flatten(block: Block, around: tuple[Block, ...] = ()) -> Iterator[Instruction]:
    for item in block.code:
        if isinstance(item, Instruction):
            if item.target and not item.target.opening or any(value.part_of for value in item.results):
                continue
            item.arguments = [value.itself() for value in item.arguments]
            if item.target:
                item.literal = around[::-1].index(item.target)
            yield item
        elif item.opening:
            yield Instruction(item.opening, [], [], where=item.where)
            yield from _flatten(item, (*around, item))
            yield Instruction("end", [], [])
        else:
            yield from _flatten(item, around)


def _needed(code: list[Instruction]) -> set[Instruction]:
    makers: dict[Value, list[Instruction]] = {}
    for each in code:
        for value in each.arguments[:1] if each.operation == "assign" else each.results:
            makers.setdefault(value, []).append(each)
    needed = {each for each in code if not each.pure and each.operation != "assign"}
    waiting = list(needed)
    while waiting:
        for value in waiting.pop().arguments:
            waiting += makers.get(value, [])
            needed.update(makers.pop(value, []))
    return needed


def compile_physics(
    physics: Physics, parameters: Mapping[str, Any] = {}, floats: Collection[str] = (), skips_printing: bool = False
) -> str:
    """`floats` are keywords that the seeds give as floats, whatever their defaults are."""
    check_parameters(physics, parameters)
    kinds = {name: Kind.FLOAT if name in floats else widest(value) for name, value in physics.keywords().items()}
    # A keyword that starts as an int stays one, unless it is ever given a float.
    while (routines := _Routines(physics, parameters, kinds, skips_printing)).kinds != kinds:
        kinds = routines.kinds
    physics = physics.calling(routines.compiler.called)

    step, record = (list(_flatten(routines.code[name])) for name in ("step", "record"))
    program = encoded(f"`{physics.__name__}`", routines.compiler, routines.code)
    varying = varying_columns(record, changed_keywords(step) & set(range(len(kinds))), routines.sampled)
    personal = personal_columns(step, record, set(range(len(kinds))) - changed_keywords(step))
    for place, column in enumerate(routines.columns):
        column["varies"] = "perhaps" if place in varying and place in personal else place in varying
    program |= {"keywords": list(kinds), "columns": routines.columns}
    if units := {name: physics.units(name) for name in kinds if physics.units(name)}:
        program["units"] = units
    return json.dumps(program, separators=(",", ":"))


def with_called_units(physics: Physics, parameters: Mapping[str, Any]) -> Physics:
    """For plain Python, which must know them before its first step. What cannot be compiled shows its calls later."""
    kinds = {name: widest(value) for name, value in physics.keywords().items()}
    try:
        return physics.calling(_Routines(physics, parameters, kinds, skips_printing=True).compiler.called)
    except PhysicsError:
        return physics


def encoded(what: str, compiler: Compiler, routines: Mapping[str, Block]) -> dict[str, Any]:
    """A program with these routines, and so far no keywords or columns."""
    blocks = {"setup": compiler.b.setup, "seed": Block(), "step": Block(), "record": Block(), **routines}
    code = {name: list(_flatten(block)) for name, block in blocks.items()}
    needed = _needed([each for routine in code.values() for each in routine])
    if len(needed) > INSTRUCTIONS_MAX:
        Compiler().refuse(f"{what} is too long once its loops are unrolled; loop over a range instead")
    numbers: dict[Value, int] = {}
    texts = {"": 0}

    def line(each: Instruction) -> list[Any]:
        arguments = [numbers[value] for value in each.arguments]
        for value in each.results:
            numbers[value] = len(numbers)
        return [
            each.operation,
            arguments,
            each.literal,
            *(texts.setdefault(t, len(texts)) for t in (each.text, each.where)),
        ]

    return {
        "version": VERSION,
        **{name: [line(each) for each in routine if each in needed] for name, routine in code.items()},
        "keywords": [],
        "columns": [],
        "tables": [np.frombuffer(table, "<i8").tolist() for table in compiler.b.tables],
        "texts": list(texts),
        "source": "\n".join(compiler.sources),
    }


def variables_in(program: str) -> list[str]:
    """The names of the field's variables that it reads."""
    parts = json.loads(program)
    code = parts["seed"] + parts["step"] + parts["record"]
    names = [parts["texts"][each[3]] for each in code if each[0] in ("scalar", "at")]
    for parameters in (json.loads(parts["texts"][each[3]]) for each in code if each[0] == "disperse"):
        names += [each for each in parameters.values() if isinstance(each, str)]
    return list(dict.fromkeys(names))
