"""A spit of land, one cell wide, holds an undeclared -999 among currents of 0.5 m/s. Interpolated to a grid twice as fine, or smoothed, it
becomes a ridge of 500 to 750 m/s, which is traced as a current. An islet is refused, and so was the spit until the fix of sixth-10.

Promise: P93. on-trust.md excepts only a lone marker that is under 400 m/s.
Cause: src/dataset/audit/values.cpp, is_jet() acquits any peak under 1,500 m/s that has flanks and goes on for three rows, as a spit's does.
"""

from wind_lib import *


def sea(rows, mark=-999.0):
    return box(u=lambda data: xr.where((data.lon == 30) & (abs(data.lat) <= rows // 2), mark, 0.5), v=0.0)


def finer(data):
    return data.interp(lon=np.arange(0.25, 60, 0.5), lat=np.arange(-9.75, 60, 0.5))


def smoothed(data):
    u = (data.u.roll(lon=1) + 2 * data.u + data.u.roll(lon=-1)) / 4
    return data.assign(u=u.assign_attrs(SPEED))


def case(data, lon):
    def run():
        records = trace(data, (lon, 0))
        return None if records.iloc[-1].status == "missing_data" else ends_at(records, *east_of(lon, 0, 0.5 * DAY))

    return run


judge(
    {"no land": case(finer(sea(9, 0.5)), 30.6), "land is NaN": case(finer(sea(9, np.nan)), 30.6)},
    {
        "a spit as it is": case(sea(9), 30.6),
        "an islet, interpolated": case(finer(sea(1)), 30.6),
        "a spit, interpolated": case(finer(sea(9)), 30.6),
        "an island of three cells, interpolated": case(finer(sea(3)), 30.6),
        "a spit, smoothed": case(smoothed(sea(9)), 30.6),
    },
)
