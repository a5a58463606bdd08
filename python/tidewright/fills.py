"""The marks that a file has for what is missing, and that xarray leaves among its values.

It knows nothing of a format's own fill value, nor of a missing_value that is text, or of another type.
"""

import contextlib
import math
import re
import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr
from netCDF4 import default_fillvals

from .origins import Origin

FILLS, PACKING = ("_FillValue", "missing_value"), ("scale_factor", "add_offset", "_Unsigned")


def note_fills(variable: xr.Variable, origins: Sequence[Origin]) -> None:
    """Makes them its missing_value. What it has forgotten of how it was stored, its origins may tell."""
    if variable.dtype.kind not in "iuf":
        return
    ways = [origin.stored for origin in origins]
    if "dtype" in variable.encoding:
        ways = [{"fill_value": way["fill_value"]} | variable.encoding for way in ways] or [variable.encoding]
    ways = [way for way in ways if np.dtype(way["dtype"]).kind in "iuf"]
    if variable.attrs.keys() & {*FILLS, *PACKING}:  # it was never decoded, so the program applies those
        found = [_own_mark(way) for way in ways]
        if any(found) and (given := numbers_in(variable.attrs.get("missing_value", []), variable.dtype)).dtype.kind in "iuf":
            variable.attrs = variable.attrs | {"missing_value": np.hstack([given, *found])}
    elif len(marks := np.unique(np.hstack([[], *map(_unmasked, ways)]))):
        if "dtype" not in variable.encoding and all(origin.is_guess for origin in origins):
            marks = marks[[not _is_ordinary(mark) for mark in marks]]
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


def _own_mark(stored: Mapping[Any, Any]) -> list[float]:
    """The format's own fill value, by the rule of Array::note_stored_fill in src/dataset/array.cpp."""
    kind, fill = np.dtype(stored["dtype"]), stored.get("fill_value")
    if fill is None or not np.isfinite(fill := float(fill)):
        return []
    has_one_digit = re.fullmatch(r"(\d)\1\1+", str(abs(int(fill))))
    if kind.kind == "f":
        return [fill] if fill <= -99 or fill >= 1e10 or fill >= 999 and has_one_digit else []
    most = np.iinfo(kind).max
    is_mark = fill >= most - 1 or fill <= -most or kind.itemsize > 1 and has_one_digit
    return [fill] if is_mark and "_Unsigned" not in stored else []


def _is_ordinary(mark: float) -> bool:
    """Unpacked, a mark may be a round number such as 0 or 1, which a user's own variable may well hold."""
    is_plain = _own_mark({"dtype": float, "fill_value": mark})
    return not is_plain and math.isclose(mark, float(f"{mark:.4g}"), rel_tol=1e-7, abs_tol=1e-12)


def _unmasked(stored: Mapping[Any, Any]) -> Any:
    """What xarray makes of the stored marks. One that it masks is none: a user may have put that number since."""
    attributes = {key: stored[key] for key in FILLS + PACKING if stored.get(key) is not None}
    kind = np.dtype(stored["dtype"])
    marks = xr.Dataset({"marks": ("n", _stored_marks(attributes, kind, _own_mark(stored)), attributes)})
    with warnings.catch_warnings(action="ignore"):  # the user has had them when the file was opened
        values = xr.decode_cf(marks)["marks"].values
    return np.unique(values[~np.isnan(values)])


def _stored_marks(attributes: Mapping[str, Any], kind: np.dtype[Any], own: list[float]) -> Any:
    """By the rules of src/dataset/cf/packing.cpp."""
    given = [numbers_in(attributes[key], kind) for key in FILLS if key in attributes]
    # A float among doubles stands for the short number that it was rounded from, too.
    marks = [x for each in given if each.dtype.kind in "iuf" for mark in each for x in (mark.item(), float(str(mark)))]
    marks += own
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
