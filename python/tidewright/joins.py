"""A Dataset that was joined from several files remembers only the first, though each may be packed in its own way."""

import contextlib
import math
from collections.abc import Sequence

import numpy as np
import xarray as xr

from .command import BadInput
from .fills import unmasked
from .headers import LIMITS
from .limits import exceeds_limits
from .netcdf import open_raw
from .origins import Origin, decoded, is_packed, scale_and_offset, unreadable_ignored, ways_of


def check_join(array: xr.DataArray, origins: Sequence[Origin]) -> None:
    """Refuses a joined variable whose meaning depends on how its later files were packed."""
    name, encoding = array.name, array.encoding
    is_as_stored = array.dtype.kind in "iu" and "dtype" in encoding and not is_packed(encoding)
    if is_packed(array.attrs) or is_as_stored:
        packings = [origin.stored for origin in origins] or [array.attrs]
        if all(scale_and_offset(each) != (1, 0) for each in packings) and _is_joined(array, origins):
            raise BadInput(
                f"field: `{name}` is still packed, and seems to be joined from files that may each have their own "
                "scale_factor and add_offset. Give the files' paths, or open them with mask_and_scale=True before "
                "they are joined"
            )
    elif array.dtype.kind == "f":
        has_limits = any(each.keys() & LIMITS for each in (array.attrs, *(origin.stored for origin in origins)))
        ways = [way for way in ways_of(array.variable, origins) if is_packed(way) and scale_and_offset(way) != (1, 0)]
        if any(has_limits or len(unmasked(way)) for way in ways) and _is_joined(array, origins):
            raise BadInput(
                f"field: `{name}` seems to be joined from packed files, in which xarray does not mask "
                f"{'values beyond the valid range' if has_limits else 'the fill value'}, and it remembers only how the "
                "first was packed. Give the files' paths. Or if all that is missing is NaN, write "
                f"ds[{name!r}].encoding = {{'dtype': {str(array.dtype)!r}}}"
            )


def _is_joined(array: xr.DataArray, origins: Sequence[Origin]) -> bool:
    if origins:
        return not any(_is_within(array, origin) for origin in origins)
    shape = array.encoding.get("original_shape", array.shape)  # its file has gone, or is far away
    return array.size > math.prod(shape) or array.ndim == len(shape) and any(np.greater(array.shape, shape))


def _is_within(array: xr.DataArray, origin: Origin) -> bool:
    """Whether that file has room for it, and has either its labels or its very values."""
    with unreadable_ignored(), open_raw(origin.source) as raw:
        stored = raw[origin.name]
        is_computed = "dtype" not in array.encoding  # a join keeps it
        may_be_mean = not exceeds_limits(array.variable, origin.stored)  # no mean or interpolation does
        covers = {name: _cover_of(labels, raw, is_computed, may_be_mean) for name, labels in array.coords.items()}
        matched = {axis: cover.dims for axis in array.dims if (cover := covers.get(axis)) is not None}
        ours = {axis: length for axis, length in array.sizes.items() if axis not in matched and length > 1}
        theirs = {axis: n for axis, n in stored.sizes.items() if not any(axis in dims for dims in matched.values())}
        if len(ours) > len(theirs) or any(length > theirs.get(axis, length) for axis, length in ours.items()):
            return False
        if np.greater(sorted(ours.values()), sorted(theirs.values())[len(theirs) - len(ours) :]).any():
            return False
        # Longitudes and latitudes do not count, since they are often turned.
        telling = [name for name in covers if _are_dates(array[name]) or name in stored.dims[:-2] and name in raw]
        return all(covers[name] is not None for name in telling) or any(
            np.array_equal(np.sort(array.values, None), np.sort(form.values, None), equal_nan=True)
            for form in (decoded(raw, origin.name), stored.variable)
            if form.size == array.size
        )
    return False


def _are_dates(labels: xr.DataArray) -> bool:
    return labels.dtype.kind == "M" or labels.size > 0 and hasattr(labels.values.flat[0], "calendar")


def _cover_of(labels: xr.DataArray, raw: xr.Dataset, is_computed: bool, may_be_mean: bool) -> xr.Variable | None:
    """The file's coordinate that has them all, or has them between its ends. Dates may have been renamed."""
    if labels.ndim > 1 and not _are_dates(labels):
        return None
    for name, own in raw.variables.items():
        if name != labels.name and not (" since " in str(own.attrs.get("units")) and _are_dates(labels)):
            continue
        for decodes in (False, True):
            with contextlib.suppress(ValueError, TypeError, OverflowError):
                alone = xr.Dataset({"labels": own.to_base_variable()})
                theirs = xr.decode_cf(alone, decode_times=decodes, decode_timedelta=decodes)["labels"].values
                ours = labels.values
                if (theirs.dtype.kind == "m") != (ours.dtype.kind == "m"):
                    continue
                if np.isin(ours, theirs).all() and len(np.unique(ours)) == ours.size:
                    return own
                # Means and interpolations lie between the file's own. A join has some of those, and others.
                may_lie_between = may_be_mean and (is_computed or not np.isin(ours, theirs).any())
                if may_lie_between and theirs.min() <= ours.min() and ours.max() <= theirs.max():
                    return own
    return None
