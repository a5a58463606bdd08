"""How the variables of a Dataset were stored. xarray forgets much of that, but remembers where its files are."""

import contextlib
import os
import warnings
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import xarray as xr

from .netcdf import open_raw, own_fill

_DESCRIPTIONS = ("standard_name", "long_name", "units")


class Origin(NamedTuple):
    stored: dict[Any, Any]  # as in an encoding: the attributes, the `dtype`, and the format's own `fill_value`
    is_all_of_it: bool  # a Dataset that was joined from several files remembers only the first
    is_guess: bool  # it has another name, so the variable may as well be the user's own
    is_outgrown: bool  # the variable has more values, or is longer along a dimension


def origins_of(name: str, dataset: xr.Dataset, sources: Iterable[str]) -> list[Origin]:
    """The variable of that name. If no file has one, it may have been renamed: then all that it could have been."""
    variable, others = dataset[name].variable, []
    said = {key: str(variable.attrs[key]) for key in _DESCRIPTIONS if key in variable.attrs}

    def origin(source: str, stored: xr.DataArray) -> Origin:
        fill = stored.encoding.get("fill_value") if os.path.isdir(source) else own_fill(source, str(stored.name))
        kept = stored.attrs | {"dtype": stored.dtype, "fill_value": fill}
        is_longer = any(variable.sizes.get(axis, 0) > length for axis, length in stored.sizes.items())
        is_outgrown = is_longer or variable.size > stored.size
        return Origin(kept, is_all_of(variable, stored, dataset.indexes), stored.name != name, is_outgrown)

    for source in sources:
        with (
            contextlib.suppress(OSError, ValueError, KeyError, RuntimeError),
            warnings.catch_warnings(action="ignore"),  # the user has had them when the file was opened
            open_raw(source) as raw,
        ):
            if name in raw:
                return [origin(source, raw[name])]
            for other, stored in raw.data_vars.items():
                is_alike = all(str(stored.attrs.get(key)) == said[key] for key in said)
                if is_alike and other not in dataset and stored.ndim >= variable.ndim:
                    others.append(origin(source, stored))
    return others


def is_all_of(variable: xr.Variable, stored: xr.DataArray, labels: Mapping[Any, Any]) -> bool:
    """Whether the file's variable has room for it, and has the labels of its Dataset."""
    if variable.size <= stored.size:
        with contextlib.suppress(ValueError, TypeError):
            its = xr.decode_cf(stored.coords.to_dataset()).indexes
            return all(labels[axis].isin(its[axis]).all() for axis in its.keys() & labels.keys())
    return False
