"""Runs a physics in Python itself, where print() and pdb work.

The tracer still places the particles, samples the field and draws the random numbers. It asks for each call of
the physics, and answers its questions meanwhile: src/physics/program/conversation.hpp has the protocol.
"""

import contextlib
import json
import operator
import struct
from collections.abc import Iterable, Mapping
from typing import IO, Any

import numpy as np

from ..command import TidewrightError
from .api import POSITION, Field, Misuse, Particle
from .builder import Kind, bits_of, kind_of
from .keyword_types import WHOLE_MAX, as_declared
from .physics import Physics, check_parameters, parameters_for
from .program import columns_in


class _FillValue(BaseException):
    """The step has sampled one, and will be undone."""


def _float_of(bits: int) -> float:
    return float(struct.unpack("d", struct.pack("q", bits))[0])


class Conversation:
    """The Engine that computes."""

    def __init__(self, physics: Physics, parameters: Mapping[str, Any]) -> None:
        check_parameters(physics, parameters)
        self._physics, self._parameters = physics, parameters
        self._names: dict[str, Any] = {}
        self._recording = False
        self._called: set[Physics] = set()
        # The tracer holds a place in this list, so that it can undo a step.
        self._states: list[dict[str, Any]] = []

    def serve(self, incoming: IO[str], outgoing: IO[str]) -> None:
        """Returns when the tracer has ended."""
        self._incoming, self._outgoing = incoming, outgoing
        with contextlib.suppress(EOFError):
            while line := incoming.readline():
                self._say(self._answer(json.loads(line)))

    def _say(self, message: Mapping[str, Any]) -> None:
        print(json.dumps(message), file=self._outgoing, flush=True)

    def _answer(self, order: Mapping[str, Any]) -> dict[str, Any]:
        physics, routine, place = self._physics, order["routine"], (*POSITION, "time")
        self._recording, defaults = routine == "record", physics.keywords()
        self._names = dict(zip(place, map(_float_of, order["place"]))) | {"id": order["id"], "member": order["member"]}
        if routine == "seed":
            self._names |= defaults
            for name, bits in order["starting"].items():
                self._names[name] = as_declared(_float_of(bits), defaults[name])
                if (
                    order["goes_on"]
                    and not isinstance(defaults[name], float)
                    and WHOLE_MAX < abs(_float_of(bits)) < np.inf
                ):
                    raise TidewrightError(
                        f"the record of `{name}` may have lost an integer's digits; declare it as a float"
                    )
        else:
            self._names |= self._states[order["state"]]
        if self._recording:
            return {"columns": [column for each in physics.records() for column in self._columns(each)]}
        # An earlier job's particle is seeded only for the keywords that it did not bring.
        brought = {name: self._names[name] for name in order["starting"] if order["goes_on"]}
        seeds = [] if order["goes_on"] and len(brought) == len(defaults) else physics.seeds()
        with contextlib.suppress(_FillValue):
            for function in seeds if routine == "seed" else physics.steps():
                self._run(function, *([_float_of(order["dt"])] if routine == "step" else []))
        self._names |= brought
        self._states.append({name: as_declared(self._names[name], default) for name, default in defaults.items()})
        return {"place": [bits_of(self._names[name]) for name in place], "state": len(self._states) - 1}

    def _run(self, function: Any, *more: Any) -> Any:
        arguments = [Particle(self), Field(self), *more]
        return function(*arguments, **parameters_for(function, self._parameters, len(arguments)))

    def _columns(self, each: Any) -> Iterable[list[Any]]:
        entries = self._run(each) if callable(each) else {each: (float(self._names[each]), self._physics.units(each))}
        for name, (number, units) in columns_in(entries).items():
            if kind_of(number) in (Kind.BOOL, Kind.INT):
                yield [name, "i64", units, int(number)]
            else:
                yield [name, "f32" if isinstance(number, np.float32) else "f64", units, bits_of(float(number))]

    def call(self, name: str, signature: str, *arguments: Any, text: str = "") -> Any:
        takes, gives = signature.split(">")
        words = [bits_of(float(x)) if kind == "f" else operator.index(x) for kind, x in zip(takes, arguments)]
        self._say({"function": name, "arguments": words, "text": text})
        if not (line := self._incoming.readline()):
            raise EOFError
        answer = json.loads(line)
        if "failure" in answer:
            raise TidewrightError(f"the physics {answer['failure']}")
        if answer["missing"]:
            raise _FillValue
        results = [
            _float_of(word) if kind == "f" else bool(word) if kind == "b" else word
            for kind, word in zip(gives, answer["results"])
        ]
        return results[0] if len(results) == 1 else tuple(results)

    def note_call(self, physics: Physics) -> None:
        if physics not in self._called:
            self._called.add(physics)
            self._physics = self._physics.calling([physics])

    def names(self) -> Iterable[str]:
        return self._names

    def get(self, name: str) -> Any:
        return self._names[name]

    def set(self, name: str, value: Any) -> None:
        if self._recording:
            raise Misuse("recording cannot change the particle; do that in the step")
        self._names[name] = float(value) if name in (*POSITION, "time") else value
