"""A Dataset that was joined from several files remembers only the first, though each may be packed in its own way."""

import contextlib
import math
from collections.abc import Sequence

import numpy as np
import xarray as xr

from .command import BadInput
from .fills import unmasked
from .headers import LIMITS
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
        is_longer = any(array.sizes.get(axis, 0) > length for axis, length in stored.sizes.items())
        if is_longer or array.size > stored.size or array.squeeze().ndim > stored.squeeze().ndim:
            return False
        if all(_has_labels(raw, stored, labels) for labels in array.coords.values()):
            return True
        return array.size == stored.size and any(
            np.array_equal(np.sort(array.values, None), np.sort(form.values, None), equal_nan=True)
            for form in (decoded(raw, origin.name), stored.variable)
        )
    return False


def _has_labels(raw: xr.Dataset, stored: xr.DataArray, labels: xr.DataArray) -> bool:
    """Longitudes and latitudes do not count, since they are often turned. Dates may have been renamed."""
    if labels.dtype.kind == "M" or labels.size and hasattr(labels.values.flat[0], "calendar"):
        names = [name for name, each in raw.variables.items() if " since " in str(each.attrs.get("units"))]
    elif labels.name in stored.dims[:-2] and labels.name in raw:
        names = [labels.name]
    else:
        return True
    for name in names:
        alone = xr.Dataset({"labels": raw.variables[name].to_base_variable()})
        for how in ({"decode_times": False}, {"decode_timedelta": True}):
            with contextlib.suppress(ValueError, TypeError, OverflowError):
                if np.isin(labels.values, xr.decode_cf(alone, **how)["labels"].values).all():
                    return True
    return False
