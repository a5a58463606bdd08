"""Hourly snapshots are dated in 32-bit days, 400 days after their origin. That of 01:00 is taken for 00:59:59. So is the default start, and
every record is then a second off the hour, where no selection by the hour finds it.

Promises: P92, P318 (docs/wind-files.md allows for "rounded times").
Cause: src/dataset/cf/times.cpp, seconds_in(), undoes the rounding only to the nearest second, though the type's own step is 2.6 s.
"""

from wind_lib import box, judge, np, pd, trace


def starts(kind):
    data = box(hours=np.arange(26.0))
    data = data.assign_coords(
        time=("time", (400 + (data.time.values + 1) / 24).astype(kind), {"units": "days since 2019-01-01"})
    )
    first = str(pd.Timestamp(trace(data, (5, 0)).time[0], unit="s"))
    return None if first == "2020-02-05 01:00:00" else f"starts at {first}, not at 01:00:00"


judge({"doubles": lambda: starts("f8")}, sound={"floats": lambda: starts("f4")})
