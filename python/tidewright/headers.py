"""Asks the program what the headers of arrays in memory mean. The rules are its own; see src/cli/headers.cpp."""

import functools
import json
import re
import tempfile
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from .command import run

FILLS, PACKING = ("_FillValue", "missing_value"), ("scale_factor", "add_offset", "_Unsigned")
LIMITS = ("valid_range", "valid_min", "valid_max")


class Packing(NamedTuple):
    marks: Any  # the stored numbers that stand for what is missing
    low: float  # these two are unpacked
    high: float


def other_marks(attributes: Mapping[Any, Any]) -> dict[str, Any]:
    """Those that may be other spellings of a missing_value. `fill_value` is respelt, to tell it from a format's own."""
    return {
        "fillvalue" if key == "fill_value" else str(key): value
        for key, value in attributes.items()
        if key not in FILLS and re.search("fill|miss|no_*data|bad", str(key), re.IGNORECASE)
    }


def packing_of(stored: Mapping[Any, Any]) -> Packing | None:
    """`stored` has an array's attributes, its `dtype`, and perhaps its format's `fill_value`. None if it makes no sense."""
    kind = np.dtype(stored.get("dtype", "f8")).newbyteorder("=")
    given = {key: stored[key] for key in FILLS + PACKING + LIMITS if stored.get(key) is not None}
    given |= other_marks({key: value for key, value in stored.items() if key != "fill_value"})
    question = {"type": kind.str[1:], "attributes": _attributes(given)}
    if kind.kind in "iuf" and stored.get("fill_value") is not None:
        question["fill_value"] = repr(float(stored["fill_value"]))
    if not (answer := _ask("packing", json.dumps(question))):
        return None
    if kind.kind == "f":
        with np.errstate(over="ignore"):
            marks = np.array(answer["marks"], kind)
    else:
        marks = np.array([int(mark) % 256**kind.itemsize for mark in answer["marks"]], f"u{kind.itemsize}").view(kind)
    low, high = answer["limits"]
    return Packing(marks, -np.inf if low is None else low, np.inf if high is None else high)


def dates_in(texts: Collection[str]) -> list[Any]:
    """For each that a seed file would take for a date: a number that puts it in order, and its text for a job file."""
    return list(_ask("dates", json.dumps(list(texts))))


def variables_to_read(
    members: Sequence[xr.Dataset], wind: Sequence[str], scalars: Collection[str], keys: Mapping[str, Any]
) -> tuple[list[str], list[list[str]]]:
    """The wind, which is chosen if none is given; and what gives each member's levels and ground."""
    units = keys.get("units")
    question: dict[str, Any] = {
        "members": [
            {"attributes": _attributes(member.attrs), "arrays": [_header(member, name) for name in member.variables]}
            for member in members
        ],
        "wind": list(map(str, wind)),
        "scalars": list(map(str, scalars)),
        "units": {str(name): str(units[name]) for name in units} if isinstance(units, Mapping) else {},
    }
    if keys.get("healpix_order") is not None:
        question["healpix_order"] = str(keys["healpix_order"])
    answer = _ask("variables", json.dumps(question))
    return list(answer["wind"]), list(answer["verticals"])


def field_keys() -> list[str]:
    """Those of a job file's [field], if the field is in files."""
    return list(_ask("keys", "{}"))


def _header(dataset: xr.Dataset, name: Any) -> dict[str, Any]:
    variable = dataset.variables[name]
    attributes = dict(variable.attrs)
    if name in dataset.data_vars:
        attributes["coordinates"] = " ".join(map(str, dataset[name].coords))
    elif variable.dtype.kind in "mM" or isinstance(dataset.indexes.get(name), xr.CFTimeIndex):
        attributes["axis"] = "T"
    return {
        "name": str(name),
        "type": variable.dtype.str[1:] if isinstance(variable.dtype, np.dtype) else "",
        "dimensions": [[str(axis), length] for axis, length in variable.sizes.items()],
        "attributes": _attributes(attributes),
    }


def _attributes(given: Mapping[Any, Any]) -> dict[str, Any]:
    def plain(value: Any) -> Any:
        if isinstance(value, bytes):
            value = value.decode(errors="replace")
        if (numbers := np.ravel(value)).dtype.kind in "iuf":
            return {"type": numbers.dtype.str[1:], "numbers": [repr(float(number)) for number in numbers]}
        return str(value).encode(errors="replace").decode()

    return {str(key): plain(value) for key, value in given.items()}


@functools.lru_cache(maxsize=256)
def _ask(topic: str, question: str) -> Any:
    """The answer may be an earlier one, so it must not be changed."""
    with tempfile.NamedTemporaryFile("w", prefix="tidewright-", suffix=".json") as file:
        file.write(question)
        file.flush()
        return json.loads(run("headers", topic, file.name))
