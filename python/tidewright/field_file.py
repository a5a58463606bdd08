"""Writes a Dataset as a file that means to the program what the Dataset means to its user."""

import os
import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from .command import BadInput
from .field_times import calendar_of, counted_in, encoding_of_times, recall_units_of_time, with_own_bounds
from .fills import check_lost_fill, note_fills, note_unwritten
from .joins import check_join
from .limits import check_plain_marks, settle_limits
from .netcdf import add_headers, write
from .origins import origins_of, sources_of

_REFERENCES = ("coordinates", "grid_mapping", "bounds", "formula_terms")
_UNITS_OF_LEVELS = (r"[kc]?m|gpm|(kilo|centi)?met(er|re)s?|ft|foot|feet", r"[hk]?pa|mb|.*(pascal|bar).*")


def with_plain_attributes(dataset: xr.Dataset) -> xr.Dataset:
    """Such as a file can hold. h5py gives texts as bytes, and some in arrays."""
    copy = dataset.copy()
    parts: list[Any] = [copy, *copy.variables.values()]
    for each in parts:
        each.attrs = {key: value if key == "_FillValue" else _plain(value) for key, value in each.attrs.items()}
    return copy


def _plain(value: Any) -> Any:
    value = _as_text(value)
    try:
        return value if np.asarray(value).dtype.kind in "iufSU" and np.ndim(value) < 2 else str(value)
    except ValueError:  # lists of unequal lengths
        return str(value)


def _as_text(value: Any) -> Any:
    """Unchanged unless it is made of text. An array may hold one text, its letters, or several texts."""
    if isinstance(value, bytes | bytearray):
        return value.decode(errors="replace")
    parts = value.ravel().tolist() if isinstance(value, np.ndarray) else value
    if not isinstance(parts, list | tuple) or not parts or not all(isinstance(each, str | bytes) for each in parts):
        return value
    if getattr(value, "dtype", None) == np.dtype("S1"):
        return _as_text(b"".join(parts))
    return _as_text(parts[0]) if len(parts) == 1 else [_as_text(each) for each in parts]


def write_field(
    dataset: xr.Dataset,
    wind: Sequence[str],
    scalars: Collection[str],
    others: Collection[str],
    options: Mapping[str, Any],
    path: Path,
) -> None:
    """Its values are written, and never the files that it came from, since it may have been changed.

    The program may read the `others` too. Of large variables that it does not read, it gets only the headers.
    """
    for name in [*wind, *scalars]:
        if name not in dataset.data_vars:
            who = "wind" if name in wind else "the physics or `scalars`"
            raise BadInput(f"field: {who} names `{name}`, but it has only {', '.join(map(str, dataset.data_vars))}")
    dataset = with_own_bounds(dataset, dataset[wind[0]].dims)
    sampled = {*wind, *scalars, *others, *_named_by(dataset, ["formula_terms"])}
    used, large = sampled | _named_by(dataset, _REFERENCES), max(4, dataset[wind[0]].ndim)
    used |= {str(name) for name, each in dataset.items() if _may_place_levels(each)}
    unused = {name: each.variable for name, each in dataset.items() if each.ndim >= large and name not in used}
    encodings = [dataset.encoding, *(each.encoding for each in dataset.variables.values())]
    sources = sources_of(dataset)
    is_from_zarr = any("fill_value" in each for each in encodings)  # they do not remember where a store is
    has_store = any(each.keys() & {"compressor", "compressors"} for each in encodings)  # of Zarr 2 as well
    has_lost_file = has_store and not any(map(os.path.isdir, sources)) or not all(map(os.path.exists, sources))
    copy = dataset.drop_vars(list(unused)).copy()
    for key, each in copy.copy().variables.items():
        if each.ndim == 0 and each.dtype == object and getattr(moment := each.values.item(), "tzinfo", None):
            copy[key] = xr.Variable((), pd.Timestamp(moment).to_datetime64(), each.attrs)
    copy.encoding = {}
    counted = {}
    for key, variable in copy.variables.items():
        name = str(key)
        if isinstance(variable.dtype, pd.DatetimeTZDtype):
            raise BadInput(
                f"field: `{key}` has a time zone; give it in UTC without one, as pandas' tz_convert(None) does"
            )
        is_sampled = key in copy.data_vars and key in sampled
        origins = origins_of(name, dataset, sources) if is_sampled else []
        if is_sampled:
            check_join(dataset[key], origins)
            check_lost_fill(name, variable, origins)
        if key in wind:
            note_unwritten(variable, origins, is_from_zarr)
        note_fills(variable, origins)
        settle_limits(name, variable, origins, is_sampled, key in wind)
        if is_sampled and is_from_zarr and not origins and "dtype" not in variable.encoding:
            check_plain_marks(name, variable, key in wind)
        if is_sampled:
            recall_units_of_time(name, variable, origins, has_lost_file)
        encoding = encoding_of_times(name, variable, is_sampled, options)
        _forget_packing(variable)
        if encoding is None:
            counted[key] = counted_in(str(options["calendar"]), name, variable)
        else:
            variable.encoding |= encoding
    copy.update(counted)
    write(copy, path)
    add_headers(unused, path)


def _named_by(dataset: xr.Dataset, attributes: Sequence[str]) -> set[str]:
    texts = [(each.encoding | each.attrs).get(key, "") for each in dataset.variables.values() for key in attributes]
    return {word for text in texts for word in str(text).split()}


def _may_place_levels(values: xr.DataArray) -> bool:
    """The program holds the levels' labels against any array in their kind of units."""

    def kinds_of(array: xr.DataArray) -> set[str]:
        units = str(array.attrs.get("units", "")).strip()
        return {kind for kind in _UNITS_OF_LEVELS if re.fullmatch(kind, units, re.IGNORECASE)}

    axes = [each for each in values.coords.values() if each.ndim == 1]
    return str(values.name).startswith("gdept") or any(kinds_of(values) & kinds_of(axis) for axis in axes)


def _forget_packing(variable: xr.Variable) -> None:
    """Packed again, values that were changed could overflow."""
    variable.encoding = {key: variable.encoding[key] for key in _REFERENCES if key in variable.encoding}
    if variable.dtype.kind == "f" and "_FillValue" not in variable.attrs:
        variable.encoding["_FillValue"] = None  # xarray's NaN would take the place of the library's default
    if calendar_of(variable):
        variable.attrs = {key: value for key, value in variable.attrs.items() if key not in ("units", "calendar")}
