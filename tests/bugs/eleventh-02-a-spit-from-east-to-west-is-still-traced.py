"""intake-01 remains if the spit runs from east to west: its interpolated -999 is traced as a current of 750 m/s.

Promises: P93. on-trust.md excepts only winds under 400 m/s, and a jet across the grid.
Cause: src/dataset/audit/values.cpp, check_speeds() asks is_spit() only after is_peak(), which looks for flanks along a row alone.
"""

from wind_lib import *


def case(land, mark=-999):
    data = box(u=lambda d: xr.where(land(d), mark, 0.5), v=0.0)
    finer = data.interp(lon=np.arange(0.25, 60, 0.5), lat=np.arange(0.25, 40, 0.5))
    return lambda: ends_at(trace(finer, (30, 20.7)), *east_of(30, 20.7, 0.5 * DAY))


def along_a_row(cells):
    return lambda d: (abs(d.lon - 30) < cells / 2) & (d.lat == 20)


judge(
    {"no mark": case(along_a_row(9), 0.5)},
    {"north to south": case(lambda d: (d.lon == 30) & (abs(d.lat - 20) < 5))}
    | {f"east to west, {cells} cells": case(along_a_row(cells)) for cells in (3, 5, 9, 21)},
)
