"""An islet of one point holds an undeclared marker of -999 m/s, and the file is refused. After `coarsen` over three points by three it is
-102 m/s, and is traced as a wind. on-trust.md admits it.
That is fixed. What is left is the same marker after a running mean, which spreads it over nine points.

Promise: P93.
Cause: src/dataset/audit/values.cpp takes a lone peak for a marker only above 400 m/s (third-04).
"""

from wind_lib import DAY, box, east_of, ends_at, judge, trace, xr


def drifts(marker, smoothed=False):
    data = box(u=lambda data: xr.where((data.lon == 10) & (data.lat == data.lat[31]), marker, 10.0), v=0.0)
    lat = float(data.lat[31])
    windows = data.rolling(lon=3, lat=3, min_periods=1) if smoothed else data.coarsen(lon=3, lat=3, boundary="trim")
    records = trace(windows.mean(keep_attrs=True), (5, lat))
    return None if records.iloc[-1].status == "missing_data" else ends_at(records, *east_of(5, lat, 10 * DAY))


judge(
    {"no marker": lambda: drifts(10), "none, smoothed": lambda: drifts(10, True)},
    {"an averaged marker": lambda: drifts(-999), "a smoothed one": lambda: drifts(-999, True)},
)
