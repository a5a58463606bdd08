"""CAM's means keep sound bounds, but their labels are no longer the ends: `cdo timselmean` or `runmean` has averaged them, or xarray has moved
them into the period. They are traced at their labels, up to half a period from the middle of their bounds, and nothing is said.

Promises: P93, and docs/wind-files.md: "CAM's and POP's means are dated by the middle of their `bounds`".
Cause: src/dataset/cf/times.cpp, centre_means(), moves only a time within 1% of its period's end, and takes any other for the middle.
"""

from datetime import timedelta

from wind_lib import *


def cam(hours):
    """The wind grows by 2 m/s a day, so its mean over the third day is 5 m/s."""
    ends = np.arange(hours, 8 * 24 + 1, hours) / 24
    data = box(ends, lon=np.arange(9.0, 25), lat=np.arange(18.0, 23), U=lambda d: 2 * d.time - hours / 24, V=0)
    data["time"] = "time", ends, {"units": "days since 2020-01-01", "calendar": "noleap", "bounds": "time_bnds"}
    data["time_bnds"] = ("time", "nbnd"), np.c_[ends - hours / 24, ends]
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    return save(data.assign_attrs(source="CAM"))


def earlier(hours):
    data = xr.load_dataset(cam(24))
    return data.assign_coords(time=data.time.copy(data=data.time.values - timedelta(hours=hours)))


def case(wind):
    return lambda: ends_at(trace(wind, (10, 20), {"start": "2020-01-03"}), *east_of(10, 20, 5 * DAY))


judge(
    {"daily means": case(cam(24)), "six-hourly means": case(cam(6)), "labels at the middles": case(earlier(12))},
    {
        "cdo timselmean,4 of six-hourly means": case(cdo("timselmean,4", cam(6))),
        "cdo runmean,3 of daily means": case(cdo("runmean,3", cam(24))),
        "labels a day earlier, at the beginnings": case(earlier(24)),
        "labels an hour earlier": case(earlier(1)),
    },
)
