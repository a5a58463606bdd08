"""How the variables of a Dataset were stored. xarray forgets much of that, but remembers where its files are."""

import contextlib
import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from .headers import LIMITS, other_marks
from .netcdf import open_raw, own_fill

_DESCRIPTIONS = ("standard_name", "long_name", "units")


class Origin(NamedTuple):
    source: str
    name: str
    stored: dict[Any, Any]  # as in an encoding: the attributes, the `dtype`, and the format's own `fill_value`
    is_guess: bool  # it has another name, so the variable may as well be the user's own


@contextlib.contextmanager
def unreadable_ignored() -> Iterator[None]:
    """A file may have gone or changed since the user opened it, and had its warnings."""
    with contextlib.suppress(OSError, ValueError, KeyError, RuntimeError), warnings.catch_warnings(action="ignore"):
        yield


def sources_of(dataset: xr.Dataset) -> list[str]:
    """Coordinates remember them when changed values do not."""
    encodings = [dataset.encoding, *(each.encoding for each in dataset.variables.values())]
    return list(dict.fromkeys(str(each["source"]) for each in encodings if "source" in each))


def origins_of(name: str, dataset: xr.Dataset, sources: Iterable[str]) -> list[Origin]:
    """The variable of that name. If no file has one, it may have been renamed: then all that it could have been."""
    variable, others = dataset[name].variable, []
    said = {key: str(variable.attrs[key]) for key in _DESCRIPTIONS if key in variable.attrs}

    def origin(source: str, stored: xr.DataArray) -> Origin:
        fill = stored.encoding.get("fill_value") if os.path.isdir(source) else own_fill(source, str(stored.name))
        way = stored.attrs | other_marks(stored.attrs) | {"dtype": stored.dtype, "fill_value": fill}
        return Origin(source, str(stored.name), way, stored.name != name)

    for source in sorted(sources, key=lambda each: each != variable.encoding.get("source")):
        with unreadable_ignored(), open_raw(source) as raw:
            if name in raw:
                return [origin(source, raw[name])]
            for other, stored in raw.data_vars.items():
                is_alike = all(str(stored.attrs.get(key)) == said[key] for key in said)
                is_alike = is_alike and other not in dataset and stored.ndim >= variable.ndim
                if is_alike or has_limits_of(variable.attrs, stored.attrs):
                    others.append(origin(source, stored))
    return others


def has_limits_of(attributes: Mapping[Any, Any], stored: Mapping[Any, Any]) -> bool:
    keys = attributes.keys() & LIMITS
    return bool(keys) and all(np.array_equal(np.ravel(attributes[key]), np.ravel(stored.get(key, []))) for key in keys)


def ways_of(variable: xr.Variable, origins: Sequence[Origin]) -> list[dict[Any, Any]]:
    """In which its numbers may have been stored. What it remembers comes first."""
    ways = [origin.stored for origin in origins]
    if "dtype" in variable.encoding:
        own = variable.encoding | other_marks(variable.attrs)
        ways = [{"fill_value": way["fill_value"]} | own for way in ways] or [own]
    return [way for way in ways if np.dtype(way["dtype"]).kind in "iuf"]


def decoded(raw: xr.Dataset, name: str) -> xr.Variable:
    return xr.decode_cf(raw[[name]], decode_times=False, decode_timedelta=False)[name].variable


def is_packed(stored: Mapping[Any, Any]) -> bool:
    return "scale_factor" in stored or "add_offset" in stored


def scale_and_offset(stored: Mapping[Any, Any]) -> tuple[float, float]:
    return float(np.ravel(stored.get("scale_factor", 1))[0]), float(np.ravel(stored.get("add_offset", 0))[0])
