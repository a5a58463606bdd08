"""A Dataset's valid_range, valid_min and valid_max.

xarray does not apply them, and keeps them through unpacking and arithmetic. So they may no longer describe the values.
"""

import contextlib
import itertools
import re
from collections.abc import Collection
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput
from .netcdf import open_raw

_KEYS = ("valid_range", "valid_min", "valid_max")
_MARK, _MARKS_MAX = r"99+(\.9+)?|888+|777+|3276[678]", 4


def settle_limits(name: str, variable: xr.Variable, is_sampled: bool, sources: Collection[str]) -> None:
    """Takes them away, and puts NaN for the values that they certainly mark as missing. Refuses if it cannot tell.

    `sources` are the files that its Dataset came from. Coordinates remember them when changed values do not.
    """
    given = {key: np.ravel(variable.attrs[key]) for key in _KEYS if key in variable.attrs}
    if not given or variable.attrs.keys() & {"scale_factor", "add_offset", "_Unsigned"}:
        return  # it was never decoded
    if any(each.dtype.kind not in "iuf" or each.size == 0 for each in given.values()) and variable.dtype.kind in "iuf":
        return  # the program judges these as it does a file's
    variable.attrs = {key: value for key, value in variable.attrs.items() if key not in _KEYS}
    if not is_sampled or variable.dtype.kind not in "iuf":
        return
    low, high = _bounds(given, variable.encoding)
    if variable.chunks is None:
        variable.load()
    outside = _beyond(variable, low, high)
    if len(outside) or "dtype" not in variable.encoding:  # without that, it may have forgotten how it was packed
        for source in sorted(sources, key=lambda each: each != variable.encoding.get("source")):
            if (missing := _missing_in_file(source, name, variable, given)) is not None:
                return _blank(variable, missing)
    _blank(variable, marks := _marks_among(outside))
    if not len(outside := np.setdiff1d(outside, marks)):
        return
    were_packed = variable.dtype.kind == "f" and all(each.itemsize <= 2 for each in given.values())
    if were_packed or _is_packed(variable.encoding) or not ((variable >= low) & (variable <= high)).any():
        return
    key = next(iter(given))
    raise BadInput(
        f"field: `{name}` has values such as {outside[0]:g} beyond its {key}, which may date from before a change. "
        f"If they are good, write del ds[{name!r}].attrs[{key!r}]; if they are missing, make them NaN with .where()"
    )


def _is_packed(encoding: dict[Any, Any]) -> bool:
    return "scale_factor" in encoding or "add_offset" in encoding


def _bounds(given: dict[str, Any], encoding: dict[Any, Any]) -> tuple[float, float]:
    """In the units of the values. Limits that are whole numbers, or of the stored type, are packed as those were."""
    low, high = -np.inf, np.inf
    for key, numbers in given.items():
        if numbers.dtype.kind == "i" and str(encoding.get("_Unsigned")).lower() == "true":
            numbers = numbers.view(f"u{numbers.itemsize}")
        low = low if key == "valid_max" else float(numbers[0])
        high = high if key == "valid_min" else float(numbers[-1])
    scale, offset = (float(np.ravel(encoding.get(*each))[0]) for each in (("scale_factor", 1), ("add_offset", 0)))
    stores_reals = np.dtype(encoding.get("dtype", "f8")).kind == "f"
    if numbers.dtype.kind != "f" or stores_reals:
        low, high = sorted((low * scale + offset, high * scale + offset))
    slack = 0 if stores_reals else abs(scale) / 2
    return low - max(slack, 1e-6 * abs(low)), high + max(slack, 1e-6 * abs(high))


def _blank(variable: xr.Variable, missing: Any) -> None:
    if len(missing):
        values = xr.DataArray(variable)
        variable.data = values.where(~values.isin(missing)).data


def _beyond(variable: xr.Variable, low: float, high: float) -> Any:
    """The distinct values beyond the bounds, but for those that are missing in any case."""
    is_outside = (variable < low) | (variable > high)
    outside = np.unique(variable.values[is_outside.values]) if is_outside.any() else np.empty(0)
    fills = np.hstack([variable.attrs.get(key, []) for key in ("_FillValue", "missing_value")])
    return outside[np.isfinite(outside) & ~np.isin(outside, fills)]


def _marks_among(values: Any) -> Any:
    """A few such as -999 or 1e20, which files have for what is missing, if they are far from all the others."""
    largest = values[np.argsort(-np.abs(values.astype(float)))[: _MARKS_MAX + 1]].tolist()
    marks = list(itertools.takewhile(lambda x: abs(x) >= 1e9 or re.fullmatch(_MARK, f"{abs(x):g}"), largest))
    other = [*largest, 0][len(marks)]
    return marks if 0 < len(marks) <= _MARKS_MAX and abs(marks[-1]) > 10 * abs(other) else []


def _missing_in_file(source: str, name: str, variable: xr.Variable, given: dict[str, Any]) -> Any:
    """Its values beyond the limits, if the file has them all under the same limits: then no change has made them."""
    with contextlib.suppress(OSError, ValueError), open_raw(source) as raw:
        alike = [
            other
            for other, each in raw.data_vars.items()
            if all(np.array_equal(np.ravel(each.attrs.get(key, [])), given[key]) for key in given)
        ]
        for other in [name] if name in alike else alike:  # it may have been renamed
            stored = xr.decode_cf(raw[[other]], decode_times=False, decode_timedelta=False)[other].variable
            left = outside = _beyond(variable, *_bounds(given, stored.encoding))
            for part in stored if stored.ndim > 2 else [stored]:
                if len(left):
                    left = left[~np.isin(left, part.values.astype(left.dtype))]
            if len(left) == 0 and (len(outside) or other == name):
                return outside
    return None
