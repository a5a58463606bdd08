"""The decorator, and what it makes."""

import copy
import functools
import inspect
import numbers
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ..command import BadInput
from ..times import bare
from .api import ALIASES, IDENTITY, POSITION, Field, Particle
from .calls import is_named, named_after

if TYPE_CHECKING:
    import xarray as xr

Function = Callable[..., Any]

# Besides the particle's own, the names that an export uses.
_TAKEN = {*POSITION, *ALIASES, *IDENTITY, "time", *dir(Particle), "trajectory", "obs", "status", "ensemble_member"}


class Physics:
    """Steps that run in turn, with the keywords that travel with each particle."""

    def __init__(self, steps: Sequence[Function], keywords: Mapping[str, Any]) -> None:
        self._steps = list(map(_unwrapped, steps))
        pairs = {
            name: value for name, value in keywords.items() if isinstance(value, tuple) and isinstance(value[-1], str)
        }
        self._units = {name: pair[-1] for name, pair in pairs.items() if len(pair) == 2}
        self._keywords = {name: _checked(name, x[0] if name in self._units else x) for name, x in keywords.items()}
        self._seed: Function | None = None
        self._record: Function | None = None
        for step in self._steps:
            if not callable(step):
                raise BadInput(f"physics: {step!r} is not a function; give one that takes (p, field, dt)")
        self.__name__ = "_".join(getattr(step, "__name__", "step") for step in self._steps)

    def seed(self, function: Function) -> Function:
        """Decorates a function of (p, field), which may change a new particle's position, time and keywords."""
        self._seed = function
        return function

    def record(self, function: Function) -> Function:
        """Decorates a function of (p, field), which returns a dict of what to record instead of the keywords."""
        self._record = function
        return function

    def __call__(self, p: Particle, field: Field, dt: float) -> None:
        if isinstance(p, Particle):
            p._engine.note_call(self)
        for step in self.steps():
            step(p, field, dt)

    def debug(self, field: Any, seeds: Any = None, **arguments: Any) -> "xr.Dataset":
        """As tw.trace, but Python itself runs the functions, so print() and breakpoint() work. It is slow."""
        from ..tracing import trace

        return trace(self, field, seeds, **arguments, plain=True)

    def run_by(self, steps: Function | Sequence[Function]) -> "Physics":
        """The same keywords, seed and record, for steps that call this physics."""
        whole: Physics = physics(steps)
        whole._keywords, whole._units, whole._seed, whole._record = (
            self._keywords,
            self._units,
            self._seed,
            self._record,
        )
        return whole

    def calling(self, called: Iterable["Physics"]) -> "Physics":
        """This physics, with the units of those that its steps call. They work on its keywords, so all must agree."""
        whole = copy.copy(self)
        whole._units = dict(self._units)
        for other in called:
            for name in filter(other.units, self.keywords()):
                ours, theirs = whole.units(name), other.units(name)
                if ours and ours != theirs:
                    raise BadInput(
                        f'physics: `{name}` is in "{ours}", but a step calls `{other.__name__}`, which has it in '
                        f'"{theirs}", and nothing is converted; if they mean the same, or the caller converts it, '
                        f'call a physics made by tw.physics({other.__name__}, {name}=(..., "{ours}")) instead'
                    )
                whole._units[name] = theirs
        return whole

    def parts(self) -> Iterator["Physics"]:
        """Those among its steps, at any depth, and then itself."""
        inner = (part for step in self._steps if isinstance(step, Physics) for part in step.parts())
        return iter(dict.fromkeys([*inner, self]))

    def steps(self) -> list[Function]:
        return [each for step in self._steps for each in (step.steps() if isinstance(step, Physics) else [step])]

    def seeds(self) -> list[Function]:
        return [part._seed for part in self.parts() if part._seed]

    def records(self) -> list[Function | str]:
        """Functions, and the names of keywords that are recorded as they are."""
        if self._record:
            return [self._record]
        inner = [each for step in self._steps if isinstance(step, Physics) for each in step.records()]
        return list(dict.fromkeys([*inner, *self._keywords]))

    def units(self, keyword: str) -> str:
        if keyword in self._units:
            return str(self._units[keyword])
        stated = sorted({step.units(keyword) for step in self._steps if isinstance(step, Physics)} - {""})
        if len(stated) > 1:
            raise BadInput(
                f'physics: one step has `{keyword}` in "{stated[0]}" and another in "{stated[1]}", and nothing is '
                f'converted; if they mean the same, write tw.physics(steps, {keyword}=(..., "{stated[0]}"))'
            )
        return stated[0] if stated else ""

    def keywords(self) -> dict[str, bool | int | float]:
        merged = dict(self._keywords)
        for step in self._steps:
            for name, value in step.keywords().items() if isinstance(step, Physics) else ():
                if repr(float(merged.setdefault(name, value))) != repr(float(value)) and name not in self._keywords:
                    raise BadInput(
                        f"physics: one step starts `{name}` at {merged[name]} and another at {value}; "
                        f"choose with tw.physics(steps, {name}={value})"
                    )
        return merged


def physics(*steps: Function | Sequence[Function], **keywords: float | tuple[float, str]) -> Any:
    """@tw.physics(mass=1.0) makes a physics of one function. tw.physics(a, b, mass=1.0) runs several in turn."""
    if not steps:
        return lambda step: physics(step, **keywords)
    listed: list[Any] = [each for step in steps for each in (step if isinstance(step, list | tuple) else [step])]
    return Physics(listed, keywords)


def _unwrapped(step: Function) -> Function:
    """A partial would hide a physics' keywords, its seed and its record."""
    if not isinstance(step, functools.partial) or not isinstance(step.func, Physics):
        return step
    if not step.args and not step.keywords:
        return step.func
    if hasattr(step, "__wrapped__") and not step.func.seeds() and not any(map(callable, step.func.records())):
        return step  # update_wrapper has made a plain step of it
    raise BadInput(
        f"physics: `{step.func.__name__}` is a whole physics, so functools.partial cannot give it arguments; "
        "give them as the job's parameters"
    )


def _checked(name: str, value: Any) -> bool | int | float:
    if name in _TAKEN or name.startswith("_"):
        raise BadInput(f"@tw.physics({name}=...): that name is taken; choose another")
    if isinstance(bare(value), np.timedelta64 | np.datetime64):  # item() might make it a count of nanoseconds
        raise BadInput(f"@tw.physics({name}=...): a keyword is a number, and not a duration or a date; give seconds")
    value = value.item() if getattr(value, "shape", None) == () else value
    if not isinstance(value, numbers.Real):
        raise BadInput(
            f"@tw.physics({name}=...): a keyword is one number, or a number and its units; give each particle its own among the seeds"
        )
    return value if isinstance(value, bool) else int(value) if isinstance(value, int) else float(value)


def parameters_for(function: Function, given: Mapping[str, Any], skip: int) -> dict[str, Any]:
    """Those of the job's parameters that the function names, after its first `skip` arguments."""
    taken = {}
    for parameter in filter(is_named, named_after(function, skip).values()):
        if parameter.name in given:
            if parameter.kind == parameter.POSITIONAL_ONLY:
                raise BadInput(f"the parameter `{parameter.name}` is given by name; put it after the function's `/`")
            value = given[parameter.name]
            if isinstance(value, str):
                _check_text(function, parameter, value)
            # A job file's numbers all arrive as floats.
            is_whole = type(parameter.default) is int and isinstance(value, float) and value.is_integer()
            taken[parameter.name] = int(value) if is_whole else value
    return taken


def _check_text(function: Function, parameter: inspect.Parameter, text: str) -> None:
    """--set makes text of whatever is not TOML, such as False, .5 or (1, 2). Any text is true, and has a length."""
    constants = getattr(getattr(function, "__code__", None), "co_consts", ())
    expected = [each for group in constants for each in (group if isinstance(group, tuple | frozenset) else [group])]
    if isinstance(parameter.default, str) or text in expected:  # as in `depth == "auto"`
        return
    takes_numbers = isinstance(parameter.default, numbers.Real | np.bool_ | list | tuple | np.ndarray)
    if takes_numbers or text.lower() in ("true", "false") or text == "None":
        raise BadInput(
            f"the parameter `{parameter.name}` is given the text {text!r}; give a number such as 0.5, a list such as "
            "[1, 2], or true or false (in a job file or --set, without capitals or quotes), or make its default a text"
        )


def check_parameters(physics: Physics, given: Mapping[str, Any]) -> None:
    others = [function for function in physics.seeds() + physics.records() if callable(function)]
    taken = {name for step in physics.steps() for name in parameters_for(step, given, 3)}
    taken |= {name for function in others for name in parameters_for(function, given, 2)}
    for name in sorted(given.keys() - taken):
        raise BadInput(f"no function takes the parameter `{name}`; remove it, or write def step(p, field, dt, {name})")
