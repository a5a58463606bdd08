"""The values that were compiled into a physics, as a job file can hold them. Its source shows only their names."""

import contextlib
import dataclasses
import functools
import hashlib
import inspect
import numbers
import os
import re
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from .language.physics import Physics

_LISTED_MAX = 1000  # elements of one value; a job file has 1 MiB at most
_TEXT_MAX = 2000
_DEPTH_MAX = 4


def described(value: Any, depth: int = _DEPTH_MAX, room: int = _LISTED_MAX) -> Any:
    """In TOML's types. A large array is given by its shape and checksum."""
    if isinstance(value, np.generic) and value.dtype.kind in "biuf":
        value = float(value) if value.dtype.kind == "f" else value.item()
    if isinstance(value, float) or isinstance(value, int) and abs(value) < 2**63:
        return value if isinstance(value, bool) else float(value) if isinstance(value, float) else int(value)
    if isinstance(value, Mapping | list | tuple) and depth and len(value) <= room:
        room //= max(len(value), 1)
        if isinstance(value, Mapping):
            return {_text(key): described(each, depth - 1, room) for key, each in value.items()}
        return [described(each, depth - 1, room) for each in value]
    if isinstance(value, list | tuple) or hasattr(type(value), "__array__"):
        with contextlib.suppress(ValueError, TypeError):  # it is ragged, or a Dataset
            if (array := np.asarray(value)).dtype.kind in "biufU" and array.size <= room and depth:
                return described(array.tolist(), depth, room)
            if array.dtype.kind in "biuf":
                return (
                    f"{array.dtype} array of shape {array.shape}, sha256 {hashlib.sha256(array.tobytes()).hexdigest()}"
                )
    if isinstance(value, set | frozenset):  # whose order differs in each process
        return _text("{" + ", ".join(sorted(map(_text, value))) + "}")
    return _text(value)


def _text(value: Any) -> str:
    text = os.fsdecode(value) if isinstance(value, os.PathLike) else str(value)
    if not isinstance(value, str | os.PathLike):
        text = re.sub(r" at 0x[0-9a-f]+", "", text)  # an address differs in each process, and a job's text must not
    text = re.sub(r"://[^/\s]*@", "://", text)  # a login, under any scheme
    return text[:_TEXT_MAX].encode(errors="backslashreplace").decode() + "..." * (len(text) > _TEXT_MAX)


def bound_values(physics: Physics) -> dict[str, Any]:
    """The keywords' defaults, and by function the numbers that it has from elsewhere than the job's parameters."""
    bound: dict[str, Any] = {"keywords": physics.keywords()}
    for function in [*physics.steps(), *physics.seeds(), *physics.records()]:
        if callable(function) and (values := _numbers_bound_in(function)):
            name = getattr(getattr(function, "func", function), "__name__", type(function).__name__)
            while name in bound:
                name += "_"
            bound[name] = values
    return {name: described(values, room=100 * len(values)) for name, values in bound.items() if values}


def _numbers_bound_in(function: Callable[..., Any]) -> dict[str, Any]:
    """By a partial, an object, a closure or its module. No text, which might be a secret."""
    if isinstance(function, functools.partial):
        given = inspect.signature(function.func).bind_partial(*function.args).arguments
        values = _numbers_bound_in(function.func) | given | function.keywords
    elif inspect.isfunction(function) and function.__module__.partition(".")[0] != __package__:
        values = {name: function.__globals__.get(name) for name in function.__code__.co_names}
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # it has no value yet
                values[name] = cell.cell_contents
    else:
        values = _attributes_of(getattr(function, "__self__", function))
    for name, holder in list(values.items()):
        if dataclasses.is_dataclass(holder):
            values |= {f"{name}.{key}": each for key, each in _attributes_of(holder).items()}
    return {name: each for name, each in values.items() if isinstance(each, numbers.Real | np.number | np.bool_)}


def _attributes_of(holder: Any) -> dict[str, Any]:
    fields = dataclasses.fields(holder) if dataclasses.is_dataclass(holder) else ()  # which may be slots
    return {each.name: getattr(holder, each.name, None) for each in fields} | dict(getattr(holder, "__dict__", {}))
