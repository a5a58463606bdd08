"""Keeps an output off the files behind a job's arrays. The program sees only copies of those, and guards the rest."""

import contextlib
import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput
from .netcdf import open_raw
from .origins import unreadable_ignored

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
    if isinstance(given, str | os.PathLike):
        yield from filter(None, [os.fsdecode(given)])
    elif depth and isinstance(given, Mapping | list | tuple):
        for each in given.values() if isinstance(given, Mapping) else given:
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


def note_sources(table: dict[str, Any], arrays: list[Any], has_places: bool) -> None:
    """So that no export of the job replaces them. The program judges any other file by what it holds."""
    if arrays or has_places:
        table["unnamed_inputs"] = True
    note_inputs(table, sources_of(arrays))


def note_inputs(table: dict[str, Any], paths: Iterable[str]) -> None:
    for path in paths:
        own = table.get("inputs", [])
        with contextlib.suppress(UnicodeEncodeError):  # a job cannot hold that name
            table["inputs"] = [*(own if isinstance(own, list) else [own]), path.encode().decode()]


def _has_ends_of(array: Any, export: xr.Dataset) -> bool:
    """Whether some of its trajectories end where one of the export's does, and none of those begins."""
    name = "lon" if "lon" in export else "x"
    ours = array.get(name) if isinstance(array, xr.Dataset) else array
    if not isinstance(ours, xr.DataArray) or ours.name != name or "trajectory" not in ours.dims:
        return False
    if name not in export or export[name].dims != ("trajectory", "obs") or 0 in (export[name].size, ours.size):
        return False
    first, last = export[name].isel(obs=[0, -1]).values.T
    return bool(np.isin(ours.isel(obs=-1, missing_dims="ignore"), np.setdiff1d(last, first)).any())


def _starts_at_ends_of(seeds: Mapping[str, Any], export: xr.Dataset) -> bool:
    """Whether a seed has every digit of an end's x or y, or all are ends that were rounded."""
    names = ("lon", "lat") if "lon" in export else ("x", "y")
    (x, y), given = (export[name].isel(obs=[0, -1]).values.astype(float) for name in names), (seeds["x"], seeds["y"])
    for ours, (first, last) in zip(given, (x.T, y.T), strict=True):
        shared = np.intersect1d(ours, np.setdiff1d(last, first))
        if ((shared != shared.astype(np.float32)) & (abs(shared - shared.round(6)) > 1e-11)).any():
            return True
    places = given[0] + 1j * given[1]
    digits = next((n for n in range(9) if (places.round(n) == places).all()), 0)
    first, last = (x + 1j * y).round(digits).T
    return digits > 2 and bool(np.isin(places, last).all() and np.isin(places, first).mean() < 0.5)


def refuse_to_overwrite(out: Path, arrays: list[Any], seeds: Mapping[str, Any] | None) -> None:
    """The program looks for a few seeds among all the records. Here all are at hand, to be sought among the last."""
    if not out.exists() or not (arrays or seeds):
        return
    for source in sources_of(arrays):
        if out.samefile(source):
            raise BadInput(f"out: that would overwrite the job's own input {source}; choose another name")
    may_be_input = False
    with unreadable_ignored(), open_raw(out) as file:
        may_be_input = any(_has_ends_of(each, file) for each in arrays) or bool(
            seeds and _starts_at_ends_of(seeds, file)
        )
    if may_be_input:
        raise BadInput(
            f"out: the trajectories in {out} lead to this job's seeds, so it may be the job's own input; remove it, "
            "or choose another name"
        )
