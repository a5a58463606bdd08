"""A Dataset's valid_range, valid_min and valid_max.

xarray does not apply them, and keeps them through unpacking and arithmetic. So they may no longer describe the values.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from netCDF4 import default_fillvals

from .command import BadInput
from .fills import FILLS, PACKING, numbers_in, scale_and_offset
from .netcdf import open_raw
from .origins import Origin, is_all_of

_KEYS = ("valid_range", "valid_min", "valid_max")
_MARK, _MARKS_MAX = r"99+(\.9+)?|888+|777+|3276[678]", 4
_USUAL_FILL = r"-999+(\.9+)?|-3276[78]|-(1|9\.99+)e\+\d+|(1|9\.99+)e\+(15|20)|-?[\d.]+e\+3\d"  # as :g writes them
_HEAP_MIN = 8  # points


class _File(NamedTuple):
    """What a file tells of a variable that came from it."""

    encoding: dict[Any, Any]
    outside: Any  # the variable's values beyond the limits, as the file means those
    invalid: Any  # those of them that the file has too
    is_all_of_it: bool  # a Dataset that was joined from several remembers only the first


def settle_limits(
    name: str, variable: xr.Variable, is_sampled: bool, sources: Sequence[str], labels: Mapping[Any, Any]
) -> None:
    """Takes them away, and puts NaN for the values that they certainly mark as missing. Refuses if it cannot tell.

    `sources` are the files that its Dataset came from, and `labels` are that Dataset's indexes.
    """
    given = _limits_of(variable.attrs, variable.encoding.get("dtype", "f8"))
    if not given or variable.attrs.keys() & PACKING:
        return  # it was never decoded
    if any(each.dtype.kind not in "iuf" or each.size == 0 for each in given.values()) and variable.dtype.kind in "iuf":
        return  # the program judges these as it does a file's
    variable.attrs = {key: value for key, value in variable.attrs.items() if key not in _KEYS}
    if not is_sampled or variable.dtype.kind not in "iuf":
        return
    if variable.chunks is None:
        variable.load()
    encoding, file = variable.encoding, None
    outside = _beyond(variable, *_bounds(given, encoding))
    if len(outside) or "dtype" not in encoding:  # without that, it may have forgotten how it was packed
        file = next(filter(None, (_look_into(source, name, variable, given, labels) for source in sources)), None)
    if file and len(file.invalid) == len(file.outside):  # then no change has made them
        return _blank(variable, file.invalid)
    if file and "dtype" not in encoding and _is_packed(file.encoding):
        encoding, outside = file.encoding, file.outside
    _blank(variable, marks := _marks_among(outside))
    outside, (low, high) = np.setdiff1d(outside, marks), _bounds(given, encoding)
    if not len(outside) or not ((variable >= low) & (variable <= high)).any():
        return
    if not _is_packed(encoding):
        if variable.dtype.kind == "f" and all(each.itemsize <= 2 for each in given.values()):
            return  # they speak of packed values, and nothing tells how those were packed
    elif not (file and np.isin(outside, file.invalid).any()):
        if file and file.is_all_of_it or not _can_be_stored(outside, encoding):
            return  # a change has made them
        are_few = encoding is variable.encoding and len(outside) <= _MARKS_MAX  # a change would have made more
        if are_few and _stand_apart(outside, variable, low, high):
            return _blank(variable, outside)
    key = "valid_max" if "valid_max" in given and outside[0] > high else next(iter(given))
    raise BadInput(
        f"field: `{name}` has values such as {outside[0]:g} beyond its {key}, which may date from before a change, "
        "or be only that of the first file that it was joined from. Give the files' paths. "
        f"Or if they are good, write del ds[{name!r}].attrs[{key!r}]; if they are missing, make them NaN with .where()"
    )


def blank_plain_marks(wind: xr.Variable) -> None:
    """For a wind that has forgotten its store's fill value. No wind blows at -9999 or 1e20, far from all else."""
    if wind.dtype.kind in "iuf":
        _blank(wind, _marks_among(_beyond(wind, -998, 998)))


def check_plain_marks(name: str, variable: xr.Variable) -> None:
    """For one that may have forgotten its store's fill value. A scalar could hold any number.

    The remedies touch no other variable, which would forget its own fill value.
    """
    if variable.dtype.kind not in "iuf":
        return
    outside, marks = _beyond(variable, -90, 9e14), []
    for end in (outside[outside < 0], outside[outside > 0]):  # good values at one must not hide a mark at the other
        marks += _marks_among(end, lambda x: re.fullmatch(_USUAL_FILL, f"{x:g}"))
    if marks := [mark for mark in marks if mark != default_fillvals["f4"]]:  # the program knows that one
        raise BadInput(
            f"field: `{name}` holds {marks[0]:g}, which may be the fill value of its Zarr store. Give the store's "
            f"path. Or if those values are missing, make them NaN with ds[{name!r}].where(); if they are good, write "
            f"ds[{name!r}].encoding['dtype'] = ds[{name!r}].dtype"
        )


def check_other_packings(name: str, wind: xr.Variable, origins: Sequence[Origin]) -> None:
    """Files that were joined may each be packed in their own way, and only the first one's marks can be unpacked.

    But wind thins out towards its extremes, so a heap of one value at an extreme may be another file's mark.
    """
    if not origins or wind.attrs.keys() & PACKING or wind.dtype.kind != "f":
        return
    if any(each.is_all_of_it or not _is_packed(each.stored) for each in origins):
        return
    if all("_FillValue" in each.stored and each.stored.keys().isdisjoint(_KEYS) for each in origins):
        return  # xarray has masked all that is missing
    known = np.hstack([[0], *(wind.attrs.get(key, []) for key in FILLS)])
    for part in wind if wind.ndim > 2 else [wind]:
        values, counts = np.unique(part.values, return_counts=True)
        is_unknown = np.isfinite(values) & ~np.isin(values, known)
        values, counts = values[is_unknown], counts[is_unknown]
        for end, inwards in [(0, counts), (-1, counts[::-1])] if len(values) else []:
            is_heap = inwards[0] >= max(_HEAP_MIN, 4 * inwards[1:2].sum())
            others = np.delete(values, end) if len(values) > 1 else values  # a heap alone may be the user's own
            if is_heap and not any(_can_be_stored(others, each.stored) for each in origins):
                raise BadInput(
                    f"field: `{name}` is {values[end]:g} at many points. That may mark what is missing in a file which "
                    "is packed otherwise than the first that it was joined with. Give the files' paths. Or if those "
                    "values are missing, make them NaN with .where()"
                )


def check_joined_codes(name: str, variable: xr.Variable, origins: Sequence[Origin]) -> None:
    """Files that are joined before they are unpacked leave only the first one's packing, or none."""
    is_as_stored = variable.dtype.kind in "iu" and "dtype" in variable.encoding and not _is_packed(variable.encoding)
    if not origins or not (_is_packed(variable.attrs) or is_as_stored):
        return
    if all(each.is_outgrown and scale_and_offset(each.stored) != (1, 0) for each in origins):
        raise BadInput(
            f"field: `{name}` is still packed, and seems to be joined from files that may each have their own "
            "scale_factor and add_offset. Give the files' paths, or open them with mask_and_scale=True before they are joined"
        )


def _limits_of(attributes: Mapping[Any, Any], stored: Any) -> dict[str, Any]:
    return {key: numbers_in(attributes[key], stored) for key in _KEYS if key in attributes}


def _can_be_stored(values: Any, encoding: dict[Any, Any]) -> bool:
    """Whether all are numbers that unpacking gives."""
    ends, (scale, offset) = _ends_of(encoding), scale_and_offset(encoding)
    if not ends or scale == 0:
        return True
    codes = np.clip(np.round((values.astype(float) - offset) / scale), ends[0], ends[1])
    return bool(np.all(np.abs(codes * scale + offset - values) <= 3e-7 * (np.abs(codes * scale) + abs(offset))))


def _stand_apart(outside: Any, variable: xr.Variable, low: float, high: float) -> bool:
    """Whether they cannot be the good values of a file with wider limits, which was joined to the first.

    Marks lie at an end of the packed type, or far from all valid values. Limits that those reach may be mere extremes.
    """
    valid = xr.DataArray(variable).where((variable >= low) & (variable <= high))
    least, most = float(valid.min()), float(valid.max())
    scale, offset = scale_and_offset(variable.encoding)
    is_apart = (outside > 2 * most - least) & (most < high - abs(scale))
    is_apart |= (outside < 2 * least - most) & (least > low + abs(scale))
    for end in _ends_of(variable.encoding):
        is_apart |= np.abs(outside - (end * scale + offset)) < (_MARKS_MAX + 0.5) * abs(scale)
    return bool(is_apart.all())


def _ends_of(encoding: dict[Any, Any]) -> tuple[int, ...]:
    """Of the stored type, if that holds whole numbers."""
    kind = np.dtype(encoding.get("dtype", "f8"))
    if kind.kind == "f":
        return ()
    ends = np.iinfo(f"u{kind.itemsize}" if str(encoding.get("_Unsigned")).lower() == "true" else kind)
    return ends.min, ends.max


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
    scale, offset = scale_and_offset(encoding)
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


def _look_into(
    source: str, name: str, variable: xr.Variable, given: dict[str, Any], labels: Mapping[Any, Any]
) -> _File | None:
    """The file's variable with the same limits. It may have been renamed: then its values must tell which it is."""
    with contextlib.suppress(OSError, ValueError), open_raw(source) as raw:
        found = []
        for other in sorted(raw.data_vars, key=lambda other: other != name):
            limits = _limits_of(raw[other].attrs, raw[other].dtype)
            if not all(np.array_equal(limits.get(key, []), given[key]) for key in given):
                continue
            stored = xr.decode_cf(raw[[other]], decode_times=False, decode_timedelta=False)[other].variable
            left = outside = _beyond(variable, *_bounds({key: limits[key] for key in given}, stored.encoding))
            for part in stored if stored.ndim > 2 else [stored]:
                if len(left):
                    left = left[~np.isin(left, part.values.astype(left.dtype))]
            is_all_of_it = is_all_of(variable, raw[other], labels)
            found.append(_File(stored.encoding, outside, np.setdiff1d(outside, left), is_all_of_it))
            if other == name or len(outside) and not len(left):
                return found[-1]
        return found[0] if found else None
    return None
