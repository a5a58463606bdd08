"""Keeps an output off the files behind a job's arrays. The program sees only copies of those, and guards the rest."""

import contextlib
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput

_DEPTH_MAX = 5  # as deep as a release's region lies in a job


def arrays_in(given: object, depth: int = _DEPTH_MAX) -> Iterator[Any]:
    """Whatever may have been read from a file: Datasets, tables and arrays."""
    if isinstance(given, xr.Dataset) or hasattr(type(given), "shape") and not isinstance(given, np.generic):
        yield given
    elif depth and isinstance(given, dict | list | tuple):
        for each in given.values() if isinstance(given, Mapping) else given:
            if not isinstance(each, float | int | str):
                yield from arrays_in(each, depth - 1)


def _named_sources(array: Any) -> list[Any]:
    if isinstance(array, xr.Dataset | xr.DataArray):
        parts = array.variables if isinstance(array, xr.Dataset) else array.coords
        return [each.encoding.get("source") for each in (array, *parts.values())]
    return [array.encoding.get("source")] if isinstance(array, xr.Variable) else []


def sources_of(arrays: list[Any]) -> list[str]:
    """The files that they remember. xarray forgets them in arithmetic, and all but the first in a join."""
    found = {os.path.abspath(str(each)) for array in arrays for each in _named_sources(array) if each}
    return sorted(filter(os.path.exists, found))


def note_sources(table: dict[str, Any], arrays: list[Any], has_places: bool) -> None:
    """So that no export of the job replaces them. The program judges any other file by what it holds."""
    if arrays or has_places:
        table["unnamed_inputs"] = True
    for source in sources_of(arrays):
        with contextlib.suppress(UnicodeEncodeError):  # a job cannot hold that name
            table["inputs"] = [*table.get("inputs", []), source.encode().decode()]


def refuse_to_overwrite(out: Path, arrays: list[Any]) -> None:
    for source in sources_of(arrays) if out.exists() else ():
        if out.samefile(source):
            raise BadInput(f"out: that would overwrite the job's own input {source}; choose another name")
