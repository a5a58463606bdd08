"""All that a Python physics sees.

Each method is written once. In plain Python its Engine asks the tracer for the answer, and in the compiler
it emits an instruction. To add an operation, add a method here and a row in src/physics/program/functions.cpp.
"""

import difflib
import json
import numbers
from collections.abc import Iterable
from typing import Any, Protocol


class Misuse(Exception):
    """A mistake in a physics. The compiler adds the place."""


class Engine(Protocol):
    def call(self, name: str, signature: str, *arguments: Any, text: str = "") -> Any:
        """The signature has the arguments' types, ">" and the results': f for a float, i for an int, b for a bool."""

    def get(self, name: str) -> Any: ...

    def set(self, name: str, value: Any) -> None: ...

    def names(self) -> Iterable[str]: ...

    def note_call(self, physics: Any) -> None:
        """A step calls this physics as a function."""


ALIASES = {"lon": "x", "lat": "y"}
POSITION = ("x", "y", "z")
IDENTITY = ("id", "member")


class Particle:
    """Has x, y and z (or lon and lat), time, id, member, and the keywords of its physics."""

    _engine: Engine
    _has_read_depth = False
    x: Any
    y: Any
    z: Any

    def __init__(self, engine: Engine) -> None:
        object.__setattr__(self, "_engine", engine)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        if name == "depth":
            object.__setattr__(self, "_has_read_depth", True)
        return self._engine.get(self._known(name))

    def __setattr__(self, name: str, value: Any) -> None:
        if name in IDENTITY:
            raise Misuse(f"`{name}` says which particle this is, and cannot be changed; use a keyword of your own")
        if name == "depth" and self._has_read_depth:  # as a kernel for Parcels does, to move the particle
            raise Misuse(
                "changing the keyword `depth` does not move the particle; to move it, change p.z and remove the "
                "keyword, or else give the keyword another name"
            )
        self._engine.set(self._known(name), value)

    def __repr__(self) -> str:
        return f"Particle({', '.join(f'{name}={self._engine.get(name)!r}' for name in self._engine.names())})"

    def _known(self, name: str) -> str:
        names = list(self._engine.names())
        if ALIASES.get(name, name) in names:
            return ALIASES.get(name, name)
        if name in ("depth", "level"):  # among seeds, these stand for z
            raise Misuse(f"a particle has no `{name}`; write p.z, which has the units and direction of the field's z")
        methods = [method for method in dir(Particle) if not method.startswith("_")]
        near = difflib.get_close_matches(name, [*names, *ALIASES, *methods], 1, cutoff=0.7)
        hint = f"did you mean `{near[0]}`? If not, " if near else ""
        raise Misuse(f"a particle has no `{name}`; {hint}declare it: @tw.physics({name}=0.0)")

    def uniform(self) -> Any:
        """A random number in [0, 1)."""
        return self._engine.call("uniform", ">f")

    def normal(self) -> Any:
        """A random number with a mean of 0 and a deviation of 1."""
        return self._engine.call("normal", ">f")

    def stop(self) -> None:
        """Makes the end of this step the particle's last record. The function carries on."""
        self._engine.call("stop", ">")

    def move(self, dx: Any, dy: Any, dz: Any = 0.0) -> None:
        """On a sphere, dx and dy are metres east and north. All else is in the units of the field's axes."""
        self.x, self.y, self.z = self._engine.call("moved", "ffffff>fff", self.x, self.y, self.z, dx, dy, dz)


class Record(Particle):
    """What a condition sees: the recorded variables, time, id, member, and the keywords of the condition."""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return self._engine.get(name)

    def __getattribute__(self, name: str) -> Any:
        found = super().__getattribute__(name)
        if name.startswith("_") or not callable(found) or name not in self._engine.names():
            return found
        return _Method(name, found)

    def __setattr__(self, name: str, value: Any) -> None:
        self._engine.set(name, value)

    @property
    def first(self) -> Any:
        """The trajectory's first record, of those that are scanned."""
        return _Earlier("first", self._engine, "first")

    @property
    def previous(self) -> Any:
        """The record before this one, or this one if it is the first."""
        return _Earlier("previous", self._engine, "1")

    def history(self, name: str, count: int) -> tuple[Any, ...]:
        """A variable in the `count` records before this one, oldest first. The first stands in for any before it."""
        if not isinstance(name, str) or " " in name or not isinstance(count, int) or count < 1:
            raise Misuse('give a name and a fixed number of records, as in p.history("z", 48)')
        return tuple(self._engine.get(f"{name} {back}") for back in range(count, 0, -1))

    def recorded(self, name: str) -> Any:
        """A variable whose name is that of a method, or is no name in Python."""
        exported = str(name).replace(" ", "_")
        if exported != name and f"recorded_{exported}" in self._engine.names():
            raise Misuse(f"`{name}` could be `{exported}` or `recorded_{exported}`; name it as an export does")
        return self._engine.get(exported)


class _NoNumber:
    """A part of a Record that may be taken for the recorded variable of its name."""

    _name: str

    def __bool__(self) -> bool:
        raise Misuse(f'`p.{self._name}` is no number; for a variable of that name, write p.recorded("{self._name}")')

    def __eq__(self, other: object) -> bool:
        return bool(self)


class _Method(_NoNumber):
    def __init__(self, name: str, method: Any) -> None:
        self._name, self._method = name, method

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self._method(*arguments, **keywords)


class _Earlier(_NoNumber):
    def __init__(self, name: str, engine: Engine, when: str) -> None:
        self._name, self._engine, self._when = name, engine, when

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return self._engine.get(f"{name} {self._when}")


def _place(where: tuple[Any, ...]) -> tuple[Any, ...]:
    if len(where) == 1 and isinstance(p := where[0], Particle):
        return p.x, p.y, p.z, p.time
    if len(where) == 2 and isinstance(where[0], tuple | list):
        where = (*where[0], where[1])
    if len(where) != 4:
        raise Misuse("say where to read the field: give the particle, or x, y, z and time")
    return where


class Field:
    """The particle's own member of the field. Wherever a place is wanted, give a particle, or x, y, z, time."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    def __getattr__(self, name: str) -> "Variable":
        if name.startswith("__"):
            raise AttributeError(name)
        return Variable(self, name)

    def wind(self, *where: Any) -> Any:
        """u, v and w in axis units a second. On a sphere the first two are in m/s."""
        return self._engine.call("wind", "ffff>fff", *_place(where))

    def scalar(self, name: str, *where: Any) -> Any:
        """A variable by its name. field.scalar("t", p) is also field.t(p) and field.t[p]."""
        return self._engine.call("scalar", "ffff>f", *_place(where), text=_name(name))

    def at(self, name: str, i: Any, j: Any, k: Any, snapshot: Any) -> Any:
        """A raw value, with indices in the files' order. It is NaN for a fill value."""
        return self._engine.call("at", "iiii>f", i, j, k, snapshot, text=_name(name))

    def shape(self) -> Any:
        """Points along x, y and z."""
        return self._engine.call("shape", ">iii")

    def coordinate(self, axis: Any, index: Any) -> Any:
        return self._engine.call("coordinate", "ii>f", axis, index)

    def snapshots(self) -> Any:
        return self._engine.call("snapshots", ">i")

    def snapshot_time(self, snapshot: Any) -> Any:
        return self._engine.call("snapshot_time", "i>f", snapshot)

    def radius(self) -> Any:
        """In metres; 0 unless the grid is on a sphere."""
        return self._engine.call("radius", ">f")

    def has_ground(self) -> Any:
        return self._engine.call("has_ground", ">b")

    def surface_pressure(self, *where: Any, builtin: bool = False) -> Any:
        """In the units of z."""
        return self._method("surface_pressure", where, builtin)

    def height(self, *where: Any, builtin: bool = False) -> Any:
        """In metres above the ground."""
        return self._method("height", where, builtin)

    def z_at_height(self, *where_and_metres: Any) -> Any:
        """p.z = field.z_at_height(p, 100) puts a particle 100 m above the ground."""
        return self._engine.call("z_at_height", "fffff>f", *_place(where_and_metres[:-1]), where_and_metres[-1])

    def air_temperature(self, *where: Any, builtin: bool = False) -> Any:
        """In K. Without a field.temperature in the job, the air is the standard atmosphere."""
        return self._method("air_temperature", where, builtin)

    def air_density(self, *where: Any, builtin: bool = False) -> Any:
        """In kg/m3."""
        return self._method("air_density", where, builtin)

    def pascals_per_unit(self) -> Any:
        """Of z; 0 unless it is a pressure."""
        return self._engine.call("pascals_per_unit", ">f")

    def _method(self, name: str, where: tuple[Any, ...], builtin: bool) -> Any:
        """A field may have a variable of this name. Then the call is refused, unless it says `builtin=True`."""
        return self._engine.call(name, "ffff>f", *_place(where), text="builtin" if builtin else "")


class Variable:
    def __init__(self, field: Field, name: str) -> None:
        self._field, self._name = field, name

    def __call__(self, *where: Any) -> Any:
        return self._field.scalar(self._name, *where)

    def __getitem__(self, where: Any) -> Any:
        return self(*where) if isinstance(where, tuple) else self(where)


def _name(name: object) -> str:
    if not isinstance(name, str):
        raise Misuse('give the variable\'s name first, as in field.scalar("temperature", p)')
    return name


def _advect(scheme: str, p: Particle, field: Field, dt: Any) -> None:
    if not isinstance(p, Particle) or not isinstance(field, Field):
        raise Misuse(f"write tw.{scheme}(p, field, dt)")
    p.x, p.y, p.z = p._engine.call(scheme, "fffff>fff", p.x, p.y, p.z, p.time, dt)


def rk4(p: Particle, field: Field, dt: Any) -> None:
    """Moves the particle with the wind for dt, and leaves its time alone."""
    _advect("rk4", p, field, dt)


def midpoint(p: Particle, field: Field, dt: Any) -> None:
    """As rk4, by the midpoint rule."""
    _advect("midpoint", p, field, dt)


def euler(p: Particle, field: Field, dt: Any) -> None:
    """As rk4, by Euler's rule."""
    _advect("euler", p, field, dt)


def diffuse(p: Particle, time: Any, dt: Any, horizontal: Any, vertical: Any) -> None:
    """A random walk with these diffusivities, in m2/s, that keeps the air well mixed."""
    p.x, p.y, p.z = p._engine.call("diffuse", "fffffff>fff", p.x, p.y, p.z, time, dt, horizontal, vertical)


def ceiling(p: Particle, field: Field, name: str, time: Any) -> Any:
    """A variable that must be in metres."""
    p._engine.call("check_metres", ">", text=_name(name))
    return field.scalar(name, p.x, p.y, p.z, time)


def convective_energy(p: Particle, field: Field, name: str, time: Any) -> Any:
    """A variable that must be in J/kg."""
    p._engine.call("check_cape", ">", text=_name(name))
    return field.scalar(name, p.x, p.y, p.z, time)


def mix_below(p: Particle, time: Any, height: Any) -> None:
    """Gives a particle that is below this height a new place below it, with every kilogram of air as likely."""
    p.z = p._engine.call("mix_below", "fffff>f", p.x, p.y, p.z, time, height)


def disperse(p: Particle, time: Any, dt: Any, **parameters: Any) -> None:
    """A step of tw::Dispersion: src/physics/program/disperse.hpp. A parameter that is None is not given."""

    def constant(name: str, x: Any) -> Any:
        if isinstance(x, str | numbers.Real):
            return x if isinstance(x, str) else float(x)
        if isinstance(x, tuple | list) or getattr(x, "ndim", 0) == 1:
            return [constant(name, each) for each in x]
        raise Misuse(f"`{name}` must be a variable's name or a fixed number, the same for all particles")

    text = json.dumps({name: constant(name, x) for name, x in parameters.items() if x is not None})
    changed = ("x", "y", "z", "eddy_u", "eddy_v", "eddy_w", "mass", "depletion")
    given = [getattr(p, name) for name in (*changed, "diameter")]
    results = p._engine.call("disperse", "fffffffffff>ffffffffff", *given, time, dt, text=text)
    for name, result in zip((*changed, "dry", "wet"), results, strict=True):
        setattr(p, name, result)
