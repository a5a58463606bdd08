"""CAM's history of means begins with a record for step 0, whose bounds are both 0. Once the others are centred, the series is refused for a gap.
A file with a mean wind and an instantaneous scalar is refused for a missing file. 0.11.0 read both.
Those are fixed. What is left is an instantaneous temperature.

Promises: P318, P52.
Cause: src/dataset/cf/times.cpp, centre_means(), leaves 0, 12, 36 ... hours, and Series::check() takes 12 hours for the step. It also moves each
variable by itself.
"""

from wind_lib import DAY, HOURS, box, east_of, ends_at, judge, np, trace


def drifts(first, time=None, levels=None, **field):
    hours = np.arange(first, 200, 24.0)
    data = (
        box(hours=hours, levels=levels)
        .assign_attrs(source="CAM")
        .assign_coords(time=("time", hours, HOURS | {"bounds": "time_bnds"}))
    )
    data["time_bnds"] = ("time", "nbnd"), np.c_[np.maximum(hours - 24, 0), hours]
    data["Q"] = data.u.dims, np.zeros(data.u.shape, "f4"), {"units": "kg/kg"}
    if levels:
        data["T"] = data.u.dims, np.full(data.u.shape, 280, "f4"), {"units": "K"}
    for name in "uv":
        data[name].attrs["cell_methods"] = "time: mean"
    return ends_at(
        trace(data.rename(u="U", v="V"), (5, 0, 600) if levels else (5, 0), time, **field), *east_of(5, 0, 10 * DAY)
    )


def with_temperature(**field):
    return drifts(24, {"start": "2020-01-03"}, ("lev", [500.0, 850], {"units": "hPa"}), temperature="T", **field)


judge(
    {
        "without the first record": lambda: drifts(24),
        "dated by labels": lambda: with_temperature(time_coordinate="time"),
    },
    sound={
        "with the record of step 0": lambda: drifts(0),
        "an instantaneous scalar": lambda: drifts(24, {"start": "2020-01-03"}, scalars=["Q"]),
        "an instantaneous temperature": with_temperature,
    },
)
