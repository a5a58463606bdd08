"""The numbers in which a Dataset's dates and durations are written for the program."""

import re
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr

from .command import BadInput
from .origins import Origin

_EPOCH = "seconds since 1970-01-01"
_DURATIONS = {
    "days": "d|days?",
    "hours": "h|hrs?|hours?",
    "minutes": "mins?|minutes?",
    "seconds": "s|secs?|seconds?",
    "milliseconds": "ms|msecs?|milliseconds?",
    "microseconds": "us|microseconds?",
    "nanoseconds": "ns|nanoseconds?",
}
_SAME_CALENDARS = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}


def calendar_of(variable: xr.Variable) -> str:
    """Empty unless it holds dates."""
    if variable.dtype.kind == "O" and variable.size:
        return str(getattr(variable.values.flat[0], "calendar", ""))
    return "proleptic_gregorian" if variable.dtype.kind == "M" else ""


def with_own_bounds(dataset: xr.Dataset, dimensions: Sequence[Hashable]) -> xr.Dataset:
    """xarray repeats and masks the bounds of times along the wind's `dimensions`. One copy that is whole is kept."""
    for name, dates in dataset.coords.items():
        said = (dates.encoding | dates.attrs).get("bounds")
        for key in {str(said), f"{name}_bnds", f"{name}_bounds", f"{name}_bound"} & dataset.data_vars.keys():
            bounds = dataset.variables[key]
            # xarray decodes only the bounds that the dates name. Others still count in the file's units.
            is_undecoded = bounds.dtype.kind in "fiu" and "units" not in bounds.attrs
            if is_undecoded and calendar_of(dates.variable) and "units" in dates.encoding:
                bounds = bounds.copy(deep=False)
                bounds.attrs |= {each: dates.encoding[each] for each in dates.encoding.keys() & {"units", "calendar"}}
                dataset = dataset.assign({key: bounds})
            others = [each for each in bounds.dims if each in dimensions and each not in dates.dims]
            if others and bounds.size and calendar_of(dates.variable):
                copies = bounds.stack(copy=others)  # type: ignore[no-untyped-call]
                whole = pd.notna(copies.values).reshape(-1, copies.sizes["copy"]).all(axis=0)
                own = copies.isel(copy=whole.argmax())
                dataset = dataset.assign({key: own}) if whole.any() else dataset.drop_vars(key)
    return dataset


def recall_units_of_time(name: str, variable: xr.Variable, origins: Sequence[Origin], has_lost_file: bool) -> None:
    """A physics reads the file's own numbers. Dates that came from no file are seconds since 1970."""
    is_date = bool(calendar_of(variable))
    if "units" in variable.encoding or not (is_date or variable.dtype.kind == "m"):
        return
    pattern = r"\w+ since .*" if is_date else r"(day|hour|minute|\w*second)s?"
    said = {(str(each.stored.get("units")), str(each.stored.get("calendar", "standard"))) for each in origins}
    said = {each for each in said if re.fullmatch(pattern, each[0])}
    is_described = variable.attrs.keys() & {"standard_name", "long_name"}  # or it may as well be the user's own
    if len(said) == 1 and (is_described or not origins[0].is_guess):
        variable.encoding = variable.encoding | dict(zip(("units", "calendar"), said.pop(), strict=True))
    elif said or not is_date or has_lost_file:
        raise BadInput(
            f"field: `{name}` holds {'dates' if is_date else 'durations'}, and nothing tells in which units a physics "
            f"is to read them; make numbers of them, or set ds[{name!r}].encoding['units']"
        )


def encoding_of_times(
    name: str, variable: xr.Variable, is_sampled: bool, options: Mapping[str, Any]
) -> dict[str, Any] | None:
    """None if its dates must be counted in the job's calendar.

    A physics reads the file's own numbers, and it is they that `calendar` and `units` give another meaning.
    """
    own, encoding = calendar_of(variable), variable.encoding
    as_stored = {"units": encoding["units"], "dtype": "float64"} if "units" in encoding else {}
    units = options["units"].get(name) if isinstance(options.get("units"), Mapping) else None
    if variable.dtype.kind == "m" and units and not as_stored:  # xarray would choose a unit of its own
        return {"units": _unit_of_durations(name, str(units)), "dtype": "float64"}
    if not own:
        return as_stored if variable.dtype.kind == "m" else {}
    said = _usual_name(encoding.get("calendar", "standard"))
    if not as_stored or said != own and (variable.dtype.kind, said) != ("M", "standard"):  # converted since
        as_stored, said = {}, own
    is_overruled = _usual_name(options.get("calendar", said)) != said
    if as_stored and (is_sampled or units or is_overruled):
        return as_stored | {"calendar": said}
    if units and not re.fullmatch(rf"{_EPOCH}([ T]00:00(:00)?Z?)?", str(units)):
        raise BadInput(f"units: `{name}` holds dates, and no numbers that could be in {units}; leave it out")
    return None if is_overruled else {"units": _EPOCH, "dtype": "float64"}


def _unit_of_durations(name: str, units: str) -> str:
    for unit, spellings in _DURATIONS.items():
        if re.match(rf"(?i)\s*({spellings})\b", units):
            return unit
    raise BadInput(f"units: `{name}` holds durations, which cannot be counted in {units}; use {', '.join(_DURATIONS)}")


def _usual_name(calendar: object) -> str:
    return _SAME_CALENDARS.get(name := str(calendar).lower(), name)


def counted_in(calendar: str, name: str, dates: xr.Variable) -> xr.Variable:
    def seconds(date: Any) -> float:
        if pd.isna(date):
            return np.nan
        date = date if hasattr(date, "calendar") else pd.Timestamp(date)
        parts = (date.year, date.month, date.day, date.hour, date.minute, date.second, date.microsecond)
        try:
            return float(cftime.date2num(cftime.datetime(*parts, calendar=calendar), _EPOCH))
        except ValueError:
            raise BadInput(f"calendar: `{name}` has {date}, which is no day of {calendar!r}; correct one") from None

    numbers = np.reshape([seconds(date) for date in dates.values.flat], dates.shape)
    return xr.Variable(dates.dims, numbers, dates.attrs | {"units": _EPOCH, "calendar": calendar}, dates.encoding)
