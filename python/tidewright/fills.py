"""The marks that a file has for what is missing, and that xarray leaves among its values.

It knows nothing of netCDF's default fill value, nor of a missing_value that is text, or of another type.
"""

import contextlib
import re
import warnings
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import xarray as xr
from netCDF4 import default_fillvals

from .netcdf import open_raw

FILLS, PACKING = ("_FillValue", "missing_value"), ("scale_factor", "add_offset", "_Unsigned")


def note_fills(name: str, variable: xr.Variable, sources: Iterable[str]) -> None:
    """Makes them its missing_value. If it has forgotten how it was stored, the files that it came from may tell."""
    if variable.dtype.kind not in "iuf" or variable.attrs.keys() & {*FILLS, *PACKING}:
        return
    stored = variable.encoding if "dtype" in variable.encoding else _stored_in(sources, name)
    if stored and np.dtype(stored["dtype"]).kind in "iuf" and len(marks := _unmasked(stored)):
        with np.errstate(all="ignore"):
            own = marks.astype(variable.dtype)
        if len(own := own[np.isfinite(own) if variable.dtype.kind == "f" else own == marks]):
            variable.attrs = variable.attrs | {"missing_value": own}


def numbers_in(attribute: Any, stored: Any) -> Any:
    """Text such as "-99.f" or "0, 100" is read as the program reads a file's. It stays text if it is no number."""
    if isinstance(attribute, str):
        with contextlib.suppress(ValueError):
            numbers = np.array([float(word.removesuffix("f")) for word in re.split("[, ]+", attribute.strip())])
            is_whole = "." not in attribute and np.dtype(stored).kind in "iu" and np.isfinite(numbers).all()
            return numbers.astype(np.int64) if is_whole else numbers
    return np.ravel(attribute)


def scale_and_offset(stored: Mapping[Any, Any]) -> tuple[float, float]:
    return float(np.ravel(stored.get("scale_factor", 1))[0]), float(np.ravel(stored.get("add_offset", 0))[0])


def _stored_in(sources: Iterable[str], name: str) -> Mapping[Any, Any]:
    for source in sources:
        with contextlib.suppress(OSError, ValueError, KeyError), open_raw(source) as raw:
            return raw[name].attrs | {"dtype": raw[name].dtype}
    return {}


def _unmasked(stored: Mapping[Any, Any]) -> Any:
    """What xarray makes of the stored marks. One that it masks is none: a user may have put that number since."""
    attributes = {key: stored[key] for key in FILLS + PACKING if stored.get(key) is not None}
    marks = xr.Dataset({"marks": ("n", _stored_marks(attributes, np.dtype(stored["dtype"])), attributes)})
    with warnings.catch_warnings(action="ignore"):  # the user has had them when the file was opened
        values = xr.decode_cf(marks)["marks"].values
    return np.unique(values[~np.isnan(values)])


def _stored_marks(attributes: Mapping[str, Any], kind: np.dtype[Any]) -> Any:
    """By the rules of src/dataset/cf/packing.cpp."""
    given = [numbers_in(attributes[key], kind) for key in FILLS if key in attributes]
    # A float among doubles stands for the short number that it was rounded from, too.
    marks = [x for each in given if each.dtype.kind in "iuf" for mark in each for x in (mark.item(), float(str(mark)))]
    is_unsigned = str(attributes.get("_Unsigned", kind.kind == "u")).lower() == "true"
    if "_FillValue" not in attributes and kind.itemsize > 1 and is_unsigned == (kind.kind == "u"):
        marks.append(default_fillvals.get(kind.str[1:], np.nan))
    if kind.kind == "f":
        with np.errstate(over="ignore"):
            return np.array(marks, kind)
    span, (scale, offset) = 256**kind.itemsize, scale_and_offset(attributes)
    low, high = min(np.iinfo(kind).min, 0), span - 1 if is_unsigned else np.iinfo(kind).max
    codes = []
    for mark in filter(np.isfinite, map(float, marks)):
        if not (mark.is_integer() and low <= mark <= high) and scale and (scale, offset) != (1, 0):
            mark = round((mark - offset) / scale)  # it is given as unpacked
        if mark % 1 == 0 and low <= mark <= high:
            codes.append(int(mark) % span)
    return np.array(codes, f"u{kind.itemsize}").view(kind.newbyteorder("="))
