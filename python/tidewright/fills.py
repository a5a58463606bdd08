"""The marks that a file has for what is missing, and that xarray leaves among its values.

It knows nothing of a format's own fill value, nor of a missing_value that is text, or of another type.
"""

import math
import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput
from .headers import FILLS, LIMITS, PACKING, packing_of
from .origins import Origin, is_packed, scale_and_offset, ways_of


def note_fills(variable: xr.Variable, origins: Sequence[Origin]) -> None:
    """Makes them its missing_value. What it has forgotten of how it was stored, its origins may tell."""
    if variable.dtype.kind not in "iuf":
        return
    ways = ways_of(variable, origins)
    if variable.attrs.keys() & {*FILLS, *PACKING}:  # it was never decoded, so the program applies those
        as_it_is = variable.attrs | {"dtype": variable.dtype}
        found = [_marks(as_it_is | {"fill_value": way.get("fill_value")}) for way in ways]
        if found and len(np.setdiff1d(marks := np.hstack(found), _marks(as_it_is))):
            variable.attrs = variable.attrs | {"missing_value": np.unique(marks)}
    elif len(marks := np.unique(np.hstack([[], *map(unmasked, ways)]))):
        if "dtype" not in variable.encoding and all(origin.is_guess for origin in origins):
            marks = marks[[not _is_ordinary(mark) for mark in marks]]
        with np.errstate(all="ignore"):
            own = marks.astype(variable.dtype)
        if len(own := own[np.isfinite(own) if variable.dtype.kind == "f" else own == marks]):
            variable.attrs = variable.attrs | {"missing_value": own}


def note_unwritten(variable: xr.Variable, origins: Sequence[Origin], is_from_zarr: bool) -> None:
    """Tells the program what a wind's store gives where nothing was written, so that it can tell a gap from a calm."""
    is_decoded = not variable.attrs.keys() & {*FILLS, *PACKING}
    ways = [variable.encoding, *(origin.stored for origin in origins)]
    if is_from_zarr and not origins and "dtype" not in variable.encoding:  # `where` and `astype` forget the store
        ways = [{"fill_value": 0}]
    for way in ways:
        if way.get("fill_value") is not None and np.isfinite(fill := float(way["fill_value"])):
            scale, offset = scale_and_offset(way) if is_decoded else (1, 0)
            variable.attrs = variable.attrs | {"tidewright_unwritten": fill * scale + offset}
            return


def check_lost_fill(name: str, variable: xr.Variable, origins: Sequence[Origin]) -> None:
    """`ncpdq` stores a _FillValue that does not fit as an ordinary number. Only the packed values can show that."""
    for way in [*ways_of(variable, origins), *(origin.stored for origin in origins)]:  # xarray drops a NaN
        kind, fill = np.dtype(way["dtype"]), next((way[key] for key in FILLS if way.get(key) is not None), None)
        scale, offset = scale_and_offset(way)
        if kind.kind == "f" or not is_packed(way) or not isinstance(fill, float | np.floating):
            continue
        # Beside another _FillValue, the library's default is no mark.
        if scale == 0 or len(_marks(way | {"fill_value": None, "_FillValue": fill})):
            continue
        value = int(np.int64(round(fill) if abs(float(fill)) < 9e18 else 0).astype(kind)) * scale + offset
        if abs(value) > abs(scale) and (abs(variable - value) < abs(scale) / 2).sum() >= max(4, variable.size / 1000):
            raise BadInput(
                f"field: `{name}` was packed with a marker that cannot be stored, as by `ncpdq`, and its many values "
                f"of {value:g} may be what was missing. Give the file's path, or use the file from before it was packed"
            )


def unmasked(stored: Mapping[Any, Any]) -> Any:
    """What xarray makes of the stored marks. One that it masks is none: a user may have put that number since."""
    attributes = {key: stored[key] for key in FILLS + PACKING if stored.get(key) is not None}
    marks = xr.Dataset({"marks": ("n", _marks(stored), attributes)})
    with warnings.catch_warnings(action="ignore"):  # the user has had them when the file was opened
        values = xr.decode_cf(marks)["marks"].values
    return np.unique(values[~np.isnan(values)])


def _marks(stored: Mapping[Any, Any]) -> Any:
    packing = packing_of({key: value for key, value in stored.items() if key not in LIMITS})
    return packing.marks if packing else np.empty(0, stored["dtype"])


def _is_ordinary(mark: float) -> bool:
    """Unpacked, a mark may be a round number such as 0 or 1, which a user's own variable may well hold."""
    is_round = math.isclose(mark, float(f"{mark:.4g}"), rel_tol=1e-7, abs_tol=1e-12)
    return is_round and mark not in _marks({"dtype": float, "fill_value": mark})
