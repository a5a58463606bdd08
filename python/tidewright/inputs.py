"""Names the files behind a job's arrays and parameters, so that no output replaces them."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput, StrPath

_DEPTH_MAX = 5  # as deep as a release's region lies in a job


def arrays_in(given: object, depth: int = _DEPTH_MAX) -> Iterator[Any]:
    """Whatever may have been read from a file: Datasets, tables and arrays."""
    if isinstance(given, xr.Dataset) or hasattr(type(given), "shape") and not isinstance(given, np.generic):
        yield given
    elif depth and isinstance(given, dict | list | tuple):
        for each in given.values() if isinstance(given, Mapping) else given:
            if not isinstance(each, float | int | str):
                yield from arrays_in(each, depth - 1)


def names_in(given: object, depth: int = _DEPTH_MAX) -> Iterator[str]:
    """Any text or path among some parameters, which may name a file."""
    if isinstance(given, str | bytes | os.PathLike):
        yield from filter(None, [os.fsdecode(given)])
    elif hasattr(type(given), "__array__") and not isinstance(given, xr.Dataset):
        # An array of numbers may be large and lazy, and names nothing.
        if getattr(getattr(given, "dtype", None), "kind", "O") in "OSTU" and depth:
            yield from names_in(np.asarray(given).ravel().tolist(), depth - 1)
    elif depth and isinstance(given, Mapping | list | tuple | set | frozenset):
        for each in [*given, *given.values()] if isinstance(given, Mapping) else given:
            if not isinstance(each, float | int):
                yield from names_in(each, depth - 1)


def _named_sources(array: Any) -> list[Any]:
    if isinstance(array, xr.Dataset | xr.DataArray):
        parts = array.variables if isinstance(array, xr.Dataset) else array.coords
        return [each.encoding.get("source") for each in (array, *parts.values())]
    return [array.encoding.get("source")] if isinstance(array, xr.Variable) else []


def sources_of(arrays: list[Any]) -> list[str]:
    """The files that they remember. xarray forgets them in arithmetic, and all but the first in a join."""
    found = {os.path.abspath(str(each)) for array in arrays for each in _named_sources(array) if each}
    return sorted(filter(os.path.exists, found))


def note_sources(table: dict[str, Any], arrays: list[Any]) -> None:
    """For a job with values from Python. Few of those remember their files, so it cannot name all its inputs."""
    table["unnamed_inputs"] = True
    note_inputs(table, sources_of(arrays))


def note_inputs(table: dict[str, Any], paths: Iterable[str]) -> None:
    for path in paths:
        own = table.get("inputs", [])
        with contextlib.suppress(UnicodeEncodeError):  # a job cannot hold that name
            table["inputs"] = [*(own if isinstance(own, list) else [own]), path.encode().decode()]


def check_output(out: StrPath, overwrite: bool, arrays: list[Any]) -> None:
    """The program's own checks, for a job with unnamed inputs. On a cluster it would make them only after the trace."""
    if url := re.match("([^/]*:)/", os.fspath(out)):
        raise BadInput(
            f"out: {url[1]}//... is a URL, and only local files can be written; give a path, and upload the result"
        )
    if not (path := Path(out)).exists():
        return
    for source in sources_of(arrays):
        if path.samefile(source):
            raise BadInput(f"out: that would overwrite the job's own input {source}; choose another name")
    if not overwrite and (any(path.iterdir()) if path.is_dir() else path.stat().st_size):
        raise BadInput(
            f"out: {path} exists, and may be the job's own input, since values from Python do not name their files; "
            "give overwrite=True to replace it, or choose another name"
        )
