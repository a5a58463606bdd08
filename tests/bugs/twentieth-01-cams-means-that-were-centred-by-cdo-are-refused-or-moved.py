"""CAM's means are moved to their middles by `cdo shifttime`, and then averaged by `daymean` or `monmean`. Their labels are the true middles,
but CDO has shifted the bounds too. They are refused, or if the history is gone, traced at the middles of the shifted bounds.

Promise: P93. A regression from the fix of fifteenth-01: all of these were traced rightly.
Cause: src/dataset/cf/times.cpp, centre_means(), now moves any label that is off its period's middle, if the periods abut.
"""

from wind_lib import *


def cam(hours, days):
    """The wind grows evenly to 16 m/s."""
    ends = np.arange(hours, days * 24 + 1, hours) / 24
    data = box(
        ends, lon=np.arange(9.0, 25), lat=np.arange(18.0, 23), U=lambda d: (d.time - hours / 48) * 16 / days, V=0
    )
    data["time"] = "time", ends, {"units": "days since 2020-01-01", "calendar": "noleap", "bounds": "time_bnds"}
    data["time_bnds"] = ("time", "nbnd"), np.c_[ends - hours / 24, ends]
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    return save(data.assign_attrs(source="CAM"))


def case(wind, start="2020-01-03", speed=5, **field):
    return lambda: ends_at(trace(wind, (10, 20), {"start": start}, **field), *east_of(10, 20, speed * DAY))


days = cdo("daymean", "-shifttime,-3hour", cam(6, 8))
months = cdo("monmean", "-shifttime,-12hour", cam(24, 365))
judge(
    {"the model's own": case(cam(6, 8)), "the labels, named": case(days, time_coordinate="time")},
    {"daymean, with no history": case(cdo("--no_history", "daymean", "-shifttime,-3hour", cam(6, 8)))},
    {"daymean": case(days), "monmean": case(months, "2020-03-12", 70.5 * 16 / 365)},
)
