"""Moments and durations as people have them, in the forms that a job file takes."""

import datetime
import numbers
from typing import Any

import numpy as np

from .command import BadInput

NUMPY_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")


def is_duration(value: Any) -> bool:
    return isinstance(value, datetime.timedelta | np.timedelta64)


def is_moment(value: Any) -> bool:
    return isinstance(value, datetime.date | np.datetime64) or hasattr(value, "calendar")  # the last is cftime's


def bare(value: Any) -> Any:
    """The element of an array of no dimensions, such as ds.time[0]."""
    return np.asarray(value)[()] if getattr(value, "shape", None) == () else value


def seconds_in(name: str, duration: Any) -> float:
    if isinstance(duration, datetime.timedelta):
        return duration.total_seconds()
    if np.datetime_data(duration.dtype)[0] in ("Y", "M", "generic") or np.isnat(duration):
        raise BadInput(f"{name}: {duration!r} has no fixed length; give it in days, hours, minutes or seconds")
    return float(duration / np.timedelta64(1, "s"))


def widened(number: Any) -> float:
    """The decimal that a float32 stands for. As a double, its 0.3 would be later than 0.3."""
    if not isinstance(number, np.float32) or not np.isfinite(number) or (float(number) * 1024).is_integer():
        return float(number)
    short = float(f"{float(number):.6g}")  # of 7 * float32(0.1), too
    return short if abs(short - float(number)) <= 1.5 * abs(float(np.spacing(number))) else float(str(number))


def moment_text(name: str, moment: Any) -> str | float:
    """Text, since the day may exist only in the field's calendar. A synthetic flow's times are numbers."""
    moment = bare(moment)
    if isinstance(moment, np.datetime64) and not np.isnat(moment):
        return str(np.datetime_as_string(moment, unit="us"))
    if isinstance(moment, datetime.datetime) and moment.tzinfo:
        moment = moment.astimezone(datetime.UTC).replace(tzinfo=None)
    if is_moment(moment) and hasattr(moment, "isoformat"):
        return str(moment.isoformat())
    if isinstance(moment, str):
        return str(moment)
    if isinstance(moment, numbers.Real) and not is_duration(moment) and not isinstance(moment, bool):
        return widened(moment)
    raise BadInput(f'{name}: {moment!r} is not a time; give a date, such as "2020-01-01" or a datetime')
