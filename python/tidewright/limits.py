"""A Dataset's valid_range, valid_min and valid_max.

xarray does not apply them, and keeps them through unpacking and arithmetic. So they may no longer describe the values.
"""

import itertools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from netCDF4 import default_fillvals

from .command import BadInput
from .headers import FILLS, LIMITS, PACKING, packing_of
from .netcdf import open_raw
from .origins import Origin, decoded, has_limits_of, is_packed, scale_and_offset, unreadable_ignored

_MARK, _MARKS_MAX = r"99+(\.9+)?|888+|777+|3276[678]", 4
_USUAL_FILL = r"-999+(\.9+)?|-3276[78]|-(1|9\.99+)e\+\d+|(1|9\.99+)e\+(15|20)|-?[\d.]+e\+3\d"  # as :g writes them


class _File(NamedTuple):
    """What a file tells of a variable that came from it."""

    encoding: dict[Any, Any]
    outside: Any  # the variable's values beyond the limits, as the file means those
    invalid: Any  # those of them that the file has too
    extremes: tuple[float, float]  # of all its values


def settle_limits(name: str, variable: xr.Variable, origins: Sequence[Origin], is_sampled: bool, is_wind: bool) -> None:
    """Takes them away, and puts NaN for the values that they certainly mark as missing. Refuses if it cannot tell."""
    given = {key: variable.attrs[key] for key in LIMITS if key in variable.attrs}
    if not given or variable.attrs.keys() & PACKING:
        return  # it was never decoded
    if is_sampled and variable.dtype.kind in "iuf" and not packing_of(given):
        return  # the program says what is wrong with them
    variable.attrs = {key: value for key, value in variable.attrs.items() if key not in LIMITS}
    if not is_sampled or variable.dtype.kind not in "iuf":
        return
    if variable.chunks is None:
        variable.load()
    encoding, file = variable.encoding, None
    outside = _beyond(variable, *_bounds(given, encoding))
    if len(outside) or "dtype" not in encoding:  # without that, it may have forgotten how it was packed
        file = _look_into([origin for origin in origins if has_limits_of(given, origin.stored)], variable, given)
    if file and len(file.invalid) == len(file.outside):  # then no change has made them
        if len(file.invalid) and not is_packed(file.encoding) and _speak_of_packed_values(given, variable):
            variable.attrs |= given  # the program judges them, as it would in the file
            return
        return _blank(variable, file.invalid)
    if file and "dtype" not in encoding and is_packed(file.encoding):
        encoding, outside = file.encoding, file.outside
    if marks := _marks_among(outside):
        raise _beyond_limits(name, marks[0], given, encoding)
    low, high = _bounds(given, encoding)
    if not len(outside) or not ((variable >= low) & (variable <= high)).any():
        return
    if is_packed(encoding):
        is_changed = not np.isin(outside, file.invalid).any() if file else not _can_be_stored(outside, encoding)
        if is_changed:
            return
    elif _speak_of_packed_values(given, variable):
        return  # they speak of packed values, and nothing tells how those were packed
    elif is_wind and file and np.allclose(file.extremes, (low, high), rtol=3e-6, atol=0):
        # They only record that file's extremes, as HYCOM's do. Values far beyond are still in doubt.
        if 2 * low - high <= outside[0] and outside[-1] <= 2 * high - low:
            return
    raise _beyond_limits(name, outside[0], given, encoding)


def _speak_of_packed_values(given: Mapping[str, Any], variable: xr.Variable) -> bool:
    return variable.dtype.kind == "f" and all(np.ravel(each).itemsize <= 2 for each in given.values())


def _beyond_limits(name: str, value: float, given: Mapping[str, Any], encoding: Mapping[Any, Any]) -> BadInput:
    key = "valid_max" if "valid_max" in given and value > _bounds(given, encoding)[1] else next(iter(given))
    return BadInput(
        f"field: `{name}` has values such as {value:g} beyond its {key}, which may date from before a change, "
        "or be only that of the first file that it was joined from. Give the files' paths. "
        f"Or if they are good, write del ds[{name!r}].attrs[{key!r}]; if they are missing, make them NaN with .where()"
    )


def check_plain_marks(name: str, variable: xr.Variable, is_wind: bool) -> None:
    """For one that may have forgotten its store's fill value. A scalar could hold any number.

    The remedies touch no other variable, which would forget its own fill value.
    """
    if variable.dtype.kind not in "iuf":
        return
    outside, marks = _beyond(variable, -90, 9e14), _marks_among(_beyond(variable, -998, 998)) if is_wind else []
    for end in (outside[outside < 0], outside[outside > 0]):  # good values at one must not hide a mark at the other
        marks += _marks_among(end, lambda x: re.fullmatch(_USUAL_FILL, f"{x:g}"))
    if marks := [mark for mark in marks if mark != default_fillvals["f4"]]:  # the program knows that one
        raise BadInput(
            f"field: `{name}` holds {marks[0]:g}, which may be the fill value of its Zarr store. Give the store's "
            f"path. Or if those values are missing, make them NaN with ds[{name!r}].where(); if they are good, write "
            f"ds[{name!r}].encoding['dtype'] = ds[{name!r}].dtype"
        )


def exceeds_limits(variable: xr.Variable, stored: Mapping[Any, Any]) -> bool:
    """Whether it has values beyond those that a file gives."""
    given = {key: stored[key] for key in LIMITS if key in stored}
    return bool(given) and len(_beyond(variable, *_bounds(given, stored))) > 0


def _can_be_stored(values: Any, encoding: dict[Any, Any]) -> bool:
    """Whether all are numbers that unpacking gives."""
    ends, (scale, offset) = _ends_of(encoding), scale_and_offset(encoding)
    if not ends or scale == 0:
        return True
    codes = np.clip(np.round((values.astype(float) - offset) / scale), ends[0], ends[1])
    return bool(np.all(np.abs(codes * scale + offset - values) <= 3e-7 * (np.abs(codes * scale) + abs(offset))))


def _ends_of(encoding: dict[Any, Any]) -> tuple[int, ...]:
    """Of the stored type, if that holds whole numbers."""
    kind = np.dtype(encoding.get("dtype", "f8"))
    if kind.kind == "f":
        return ()
    ends = np.iinfo(f"u{kind.itemsize}" if str(encoding.get("_Unsigned")).lower() == "true" else kind)
    return ends.min, ends.max


def _bounds(given: Mapping[str, Any], encoding: Mapping[Any, Any]) -> tuple[float, float]:
    """In the units of the values, with room for their rounding."""
    packing = packing_of({**encoding, **given})
    low, high = (packing.low, packing.high) if packing else (-np.inf, np.inf)
    slack = 0 if np.dtype(encoding.get("dtype", "f8")).kind == "f" else abs(scale_and_offset(encoding)[0]) / 2
    return low - max(slack, 1e-6 * abs(low)), high + max(slack, 1e-6 * abs(high))


def _blank(variable: xr.Variable, missing: Any) -> None:
    if len(missing):
        values = xr.DataArray(variable)
        variable.data = values.where(~values.isin(missing)).data


def _beyond(variable: xr.Variable, low: float, high: float) -> Any:
    """The distinct values beyond the bounds, but for those that are missing in any case."""
    is_outside = (variable < low) | (variable > high)
    outside = np.unique(variable.values[is_outside.values]) if is_outside.any() else np.empty(0)
    fills = np.hstack([variable.attrs.get(key, []) for key in FILLS])
    return outside[np.isfinite(outside) & ~np.isin(outside, fills)]


def _is_mark(value: float) -> bool:
    return abs(value) >= 1e9 or bool(re.fullmatch(_MARK, f"{abs(value):g}"))


def _marks_among(values: Any, is_mark: Callable[[float], object] = _is_mark) -> Any:
    """A few such as -999 or 1e20, which files have for what is missing, if they are far from all the others."""
    largest = values[np.argsort(-np.abs(values.astype(float)))[: _MARKS_MAX + 1]].tolist()
    marks = list(itertools.takewhile(is_mark, largest))
    other = [*largest, 0][len(marks)]
    return marks if 0 < len(marks) <= _MARKS_MAX and abs(marks[-1]) > 10 * abs(other) else []


def _look_into(origins: Sequence[Origin], variable: xr.Variable, given: Mapping[str, Any]) -> _File | None:
    """If it has been renamed, its values must tell which of them it is."""
    found = []
    for origin in origins:
        with unreadable_ignored(), open_raw(origin.source) as raw:
            stored, least, most = decoded(raw, origin.name), np.inf, -np.inf
            left = outside = _beyond(variable, *_bounds(given, stored.encoding))
            for part in stored if stored.ndim > 2 else [stored]:
                if len(left):
                    values = part.values.ravel()
                    left = left[~np.isin(left, values.astype(left.dtype))]
                    least, most = np.fmin(least, np.fmin.reduce(values)), np.fmax(most, np.fmax.reduce(values))
            found.append(_File(stored.encoding, outside, np.setdiff1d(outside, left), (least, most)))
            if len(outside) and not len(left):
                return found[-1]
    return found[0] if found else None
