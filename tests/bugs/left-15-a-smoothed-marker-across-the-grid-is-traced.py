"""A strip of land, one cell wide, crosses the whole grid and holds an undeclared -999. Smoothed, it is traced as a current of 500 m/s.

Promise: P93.
Cause: the audit (src/dataset/audit/values.cpp) knows a spit from a jet by its abrupt end, and this one has none (intake-01).
"""

from wind_lib import *


def case(mark):
    sea = box(u=lambda data: xr.where(data.lon == 30, mark, 0.5), v=0.0)
    sea["u"] = ((sea.u.roll(lon=1) + 2 * sea.u + sea.u.roll(lon=-1)) / 4).assign_attrs(SPEED)

    def run():
        records = trace(sea, (30.6, 0))
        return None if records.iloc[-1].status == "missing_data" else ends_at(records, *east_of(30.6, 0, 0.5 * DAY))

    return run


judge({"no land": case(0.5), "land is NaN": case(np.nan)}, {"land is -999": case(-999.0)})
