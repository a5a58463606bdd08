"""An undeclared marker of -9999 m/s is refused. But after `interp` or `coarsen` the coast has values in between, and then it is traced as a wind.

Promise: P93.
Cause: src/dataset/audit/values.cpp, stands_out(): one value of over half its size acquits the marker, however many values are exactly -9999.
"""

from wind_lib import DAY, box, east_of, ends_at, judge, np, trace, xr


def drifts(data):
    records = trace(data, (5, 0))
    return None if records.iloc[-1].status == "missing_data" else ends_at(records, *east_of(5, 0, 10 * DAY))


LAND = box(u=lambda data: xr.where(data.lon > 9, -9999, 10.0), v=0.0)
judge(
    {"no marker": lambda: drifts(box().interp(lon=np.arange(0.75, 59)))},
    {
        "as it is": lambda: drifts(LAND),
        "interpolated": lambda: drifts(LAND.interp(lon=np.arange(0.75, 59))),
        "coarsened": lambda: drifts(LAND.coarsen(lon=3, boundary="trim").mean()),
    },
)
