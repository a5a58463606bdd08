"""Two WRF runs, begun a day apart, are joined by `ncrcat`: hours 0 to 12 of the first, and 18 to 24 of the second. NCO does not rebase XTIME, which is no
record coordinate, so XTIME runs on evenly, while `Times` has the true dates and a gap of 30 hours. The winds of 2 January are used on 1 January.
This script writes what `ncrcat` was seen to write, so it needs no NCO.

Promises: P318 ("Times that disagree are refused"), P93.
Cause: src/dataset/cf/times.cpp, Candidates: only numbers are candidates, so WRF's own dates in `Times` are never read.
"""

from wind_lib import *

first = wrf((0, 360, 720), east=lambda minute, height: 1.0 + 0 * height)


def case(later):
    joined = xr.concat([first, later], "Time", combine_attrs="override")
    return lambda: ends_at(trace(joined, (-124, 45, 1000)), *east_of(-124, 45, DAY))


judge(
    {"one run": case(wrf((1080, 1440), east=lambda minute, height: 1.0 + 0 * height))},
    {"two runs": case(wrf((1080, 1440), east=lambda minute, height: 5.0 + 0 * height, begun="2020-01-02 00:00:00"))},
)
