"""Daily means, one in each file, each with `time_bnds` of one day and cell_methods "time: mean". Every other file is lost.
docs/on-trust.md says that this cannot be noticed, but the bounds show it. With two files left the job is refused "by the bounds of a mean".
With three or more it is accepted, and the lost days are interpolated.

Promises: P318 (a run may not cross a gap), P93.
Cause: src/dataset/series.cpp, Series::check(): bounds are heard only if `count == 1`.
"""

from wind_lib import *


def day(number):
    data = box(hours=[24 * number + 12], u=10.0 if number % 2 else 2.0, v=0.0)
    data.time.attrs["bounds"] = "time_bnds"
    data["time_bnds"] = ("time", "nv"), [[24.0 * number, 24 * number + 24]]
    for name in "uv":
        data[name].attrs |= {"cell_methods": "time: mean", "interval_write": "1 d"}
    return data


def case(days):
    return lambda: ends_at(trace([day(number) for number in days], (10, 20)), *east_of(10, 20, 6 * DAY))


judge({"all days": case(range(7))}, {"two of them": case([0, 2]), "four of them": case([0, 2, 4, 6])})
