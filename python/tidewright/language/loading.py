"""Runs a physics file, and finds its physics: the one that is named, or the only thing there that could be meant."""

import dis
import functools
import gc
import inspect
import json
import re
import sys
import types
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from ..command import BadInput, StrPath
from .neighbours import importing_from
from .physics import Physics, physics
from .script import Script

_MODULE = "__physics__"


def python_file(source: StrPath) -> tuple[Path, str | None] | None:
    """The parts of `file.py` or `file.py:name`. Nothing, if it is neither."""
    parts = re.fullmatch(r"(.*\.py)(?::([^/]*))?", str(source), re.DOTALL)
    return (Path(parts[1]), parts[2]) if parts else None


def load(source: StrPath) -> Physics:
    return load_with_evidence(source)[0]


def load_with_evidence(source: StrPath) -> tuple[Physics, tuple[str, str]]:
    """Also its name in the file, and the evidence that it is the one. The file may import its neighbours."""
    file, name = python_file(source) or (Path(source), None)
    if not file.is_file():
        raise BadInput(f"physics: there is no file {file}")
    names = names_in(file, text := file.read_bytes())
    if name is not None:
        return _named(file, names, name), (name, "its name in physics.source")
    name = _only_one(file, Script(text), names)
    return names[name], (name, f"being the only physics in {file.name}, which no other step there uses")


def names_in(file: Path, text: bytes) -> dict[str, Any]:
    """Runs a file, which has that text."""
    with importing_from(file.parent):
        module = sys.modules[_MODULE] = types.ModuleType(_MODULE)
        module.__file__ = str(file)
        exec(compile(text, str(file), "exec", dont_inherit=True), vars(module))
    return dict(vars(module))


def _named(file: Path, names: Mapping[str, Any], name: str) -> Physics:
    value: Any = names.get(name)
    if isinstance(value, Physics):
        return value
    if not _can_be_named(value):
        others = [name for name, value in names.items() if isinstance(value, Physics)]
        raise BadInput(f"{file} has no physics, step or list of steps called `{name}`{_lines(file, others)}")
    whole: Physics = physics(value)
    called = [each for each in _reached(value) if isinstance(each, Physics)]
    return called[0].run_by(value) if len(called) == 1 and len(list(whole.parts())) == 1 else whole


def _only_one(file: Path, script: Script, names: Mapping[str, Any]) -> str:
    found = {value: name for name, value in reversed(list(names.items())) if isinstance(value, Physics)}
    whole = [each for each in found if not any(each in other.parts() for other in found if other is not each)]
    own = [each for each in whole if any(getattr(step, "__module__", "") == _MODULE for step in each.steps())]
    if not whole:
        raise BadInput(f"{file} has no physics; put @tw.physics() above a function of (p, field, dt)")
    meant: list[str] = [found[each] for each in reversed(own or whole)]
    if len(meant) == 1:
        chosen = names[meant[0]]
        for line in script.lines_that_drop([name for name, value in names.items() if value is physics], "physics"):
            raise BadInput(f"{file}, line {line}: this physics has no name; write `run = tw.physics(...)`")
        for line, listed in script.dropped_lists(names):
            if _holds_steps(listed) and _steps_in(listed) != chosen.steps():
                raise BadInput(f"{file}, line {line}: this list of steps has no name; write `run = tw.physics([...])`")
        meant += _rivals(script, names, chosen)
    if len(meant) > 1:
        listing = ", ".join(f"`{name}`" for name in meant)
        lines = _lines(file, [name for name in meant if _can_be_named(names[name])])
        raise BadInput(f"{file} has several physics, or steps that could be one: {listing}{lines}")
    return meant[0]


def _lines(file: Path, names: list[str]) -> str:
    lines = [f"\n  source = {json.dumps(f'{file}:{name}', ensure_ascii=False)}" for name in names]
    return f". Say which is meant, under [physics] or as tw.trace's first argument:{''.join(lines)}" if lines else ""


def _rivals(script: Script, names: Mapping[str, Any], chosen: Physics) -> Iterator[str]:
    """A step that reaches it, and any physics or list of steps that the file makes and that it is not made from."""
    spare = script.assigned - script.behind(name for name, value in names.items() if value is chosen)
    its_own = set(map(id, [*chosen.parts(), *chosen.steps(), *chosen.seeds(), *chosen.records()]))
    kernels = {id(each) for each in [*chosen.parts(), *chosen.steps()] if not _is_ours(each)}
    for name, value in names.items():
        if id(value) in its_own or name.startswith("__") and name not in script.assigned:
            continue
        if isinstance(value, Physics) or _is_a_step(value):
            reached = set(map(id, _reached(value)))
            if id(chosen) in reached or name in spare and (isinstance(value, Physics) or reached & kernels):
                yield name
        elif name in spare and _holds_steps(value) and (steps := _steps_in(value)) != chosen.steps():
            if not (name in script.read and Counter(map(id, steps)) < Counter(map(id, chosen.steps()))):
                yield name


def _is_ours(value: Any) -> bool:
    return isinstance(value, types.FunctionType) and value.__globals__.get("__name__", "").startswith("tidewright.")


def _reached(start: Any) -> list[Any]:
    """Every object that calling it may use."""
    found, waiting = {}, [start]
    while waiting:
        if id(value := waiting.pop()) not in found:
            found[id(value)] = value
            waiting += _used_by(value)
    return list(found.values())


def _used_by(value: Any) -> list[Any]:
    if not isinstance(value, types.FunctionType):
        # Modules, and the classes of installed packages, lead to all that there is.
        is_closed = isinstance(value, types.ModuleType) or isinstance(value, type) and value.__module__ in sys.modules
        return [] if is_closed and getattr(value, "__module__", "") != _MODULE else gc.get_referents(value)
    used = [value.__defaults__, value.__kwdefaults__, value.__closure__]
    if {"site-packages", "dist-packages"} & set(Path(value.__code__.co_filename).parts) or _is_ours(value):
        return used
    code = list(_instructions(value.__code__))
    named = {each.argval for each in code if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    attributes = {each.argval for each in code if each.opcode in dis.hasname}
    if named & {"globals", "eval"}:
        named |= {name for name in value.__globals__ if not name.startswith("__")}
    used += [value.__globals__.get(name) for name in named]
    for each in used:  # which grows, as in package.module.step
        if isinstance(each, types.ModuleType):
            members = [vars(each)[name] for name in attributes & vars(each).keys()]
            used += [member for member in members if not any(member is other for other in used)]
    return used


def _instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _instructions(inner)


def _is_a_step(value: Any) -> bool:
    """Whether it takes three arguments, and is no mere formula, which neither sets an attribute nor makes a call."""
    if isinstance(value, functools.partial) and isinstance(value.func, Physics):
        return True
    try:
        inspect.signature(value, follow_wrapped=False).bind_partial("p", "field", "dt")
    except Exception:  # it is no function, or one in C, or its own __getattr__ raises
        return False
    if isinstance(value, types.FunctionType):
        does = {each.opname for each in _instructions(value.__code__)}
        return "BINARY_OP" not in does or any(each.startswith(("STORE_ATTR", "CALL")) for each in does)
    return not isinstance(value, type)


def _can_be_named(value: Any) -> bool:
    return _is_a_step(value) or isinstance(value, list | tuple) and bool(value) and all(map(_is_a_step, value))


def _items(value: Any) -> list[Any]:
    return list(value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else ())


def _holds_steps(value: Any, depth: int = 3) -> bool:
    return depth > 0 and any(
        callable(each) and _is_a_step(each) or _holds_steps(each, depth - 1) for each in _items(value)
    )


def _steps_in(value: Any) -> list[Any]:
    functions = [each if callable(each) else None for each in _items(value)]
    return [step for each in functions for step in (each.steps() if isinstance(each, Physics) else [each])]
