"""A Dataset's valid_range, valid_min and valid_max.

xarray does not apply them, and keeps them through unpacking and arithmetic. So they may no longer describe the values.
"""

import re
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput
from .netcdf import open_raw

_KEYS = ("valid_range", "valid_min", "valid_max")


def settle_limits(name: str, variable: xr.Variable, is_sampled: bool) -> None:
    """Takes them away, and puts NaN for the values that they certainly mark as missing. Refuses if it cannot tell."""
    given = {key: np.ravel(variable.attrs[key]) for key in _KEYS if key in variable.attrs}
    if not given or variable.attrs.keys() & {"scale_factor", "add_offset", "_Unsigned"}:
        return  # it was never decoded
    if any(each.dtype.kind not in "iuf" or each.size == 0 for each in given.values()) and variable.dtype.kind in "iuf":
        return  # the program judges these as it does a file's
    variable.attrs = {key: value for key, value in variable.attrs.items() if key not in _KEYS}
    if not is_sampled or variable.dtype.kind not in "iuf":
        return
    is_unread = not variable._in_memory and variable.chunks is None and "dtype" in variable.encoding  # so unchanged
    low, high = _bounds(given, variable.encoding)
    is_outside = (variable < low) | (variable > high)
    if not is_unread:
        if not is_outside.any():
            return
        outside = np.unique(variable.values[is_outside.values])
        fills = np.hstack([variable.attrs.get(key, []) for key in ("_FillValue", "missing_value")])
        outside = outside[np.isfinite(outside) & ~np.isin(outside, fills)]
    if is_unread or len(outside) <= 2 and all(map(_is_a_mark, outside)) or _are_in_its_file(name, variable, outside):
        variable.data = xr.DataArray(variable).where(~is_outside).data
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


def _is_a_mark(value: Any) -> bool:
    """As -999 or 1e20, which files have for what is missing."""
    return bool(abs(float(value)) >= 1e9 or re.fullmatch(r"99+(\.9+)?|3276[678]", f"{abs(float(value)):g}"))


def _are_in_its_file(name: str, variable: xr.Variable, values: Any) -> bool:
    """Then no change has made them, and they are missing there too."""
    try:
        with open_raw(variable.encoding["source"]) as raw:
            stored = xr.decode_cf(raw[[name]], decode_times=False, decode_timedelta=False)[name].variable
            for part in stored if stored.ndim > 2 else [stored]:
                if len(values := values[~np.isin(values, part.values)]) == 0:
                    return True
    except (KeyError, OSError, ValueError):
        pass
    return False
