"""A wind with bounds, labelled by their end and called a "24hr mean", is half a day late. The control has cell_methods.

Promise: P93, P538. "24-hour mean" and "daily mean" are refused.
Cause: the phrases of attribute_calling_it_a_mean() in src/dataset/cf/means.cpp are too few.
"""

from wind_lib import *


def case(**said):
    data = box(hours=(0, 24, 48, 72), u=lambda data: data.time / 24, v=0.0)
    data["time_bnds"] = ("time", "two"), data.time.values[:, None] + [-24, 0]
    data.time.attrs["bounds"] = "time_bnds"
    for name in "uv":
        data[name].attrs |= said
    return lambda: ends_at(trace(data, (10, 0), {"start": "2020-01-02T00:00:00"}), *east_of(10, 0, 2 * DAY))


WORDS = ("24-hour mean wind", "24hr mean wind", "mean daily wind", "wind, averaged over 24 hours")
judge({"cell_methods": case(cell_methods="time: mean")}, doubtful={words: case(long_name=words) for words in WORDS})
