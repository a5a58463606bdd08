"""xarray gives `time` and `time_bnds` units of their own if `time` has no encoding. The bounds are read in the units of `time`. So monthly means
are refused, as their "step is 31h" (0.11.0 read them), and CAM's means are still traced half a period late.

Promises: P93, P318.
Cause: src/dataset/cf/times.cpp, add_means(), ignores the bounds' units, and Series::check() and centre_means() now trust the result.
"""

from wind_lib import DAY, box, east_of, ends_at, judge, np, pd, trace


def means(edges, share, speeds, units):
    data = box(hours=speeds, u=lambda data: data.time, v=0.0)
    data = data.assign_coords(time=("time", edges[:-1] + (edges[1:] - edges[:-1]) * share, {"bounds": "time_bnds"}))
    data["time_bnds"] = ("time", "bnds"), np.c_[edges[:-1].values, edges[1:].values]
    data.time.encoding = {"units": units} if units else {}
    for name in "uv":
        data[name].attrs["cell_methods"] = "time: mean"
    return data


def monthly(units=None):
    return ends_at(
        trace(means(pd.date_range("2020-01-01", periods=7, freq="MS"), 0.5, [10] * 6, units), (5, 0)),
        *east_of(5, 0, 10 * DAY),
    )


def cam(units=None):
    data = means(pd.date_range("2020-01-01", periods=6), 1, np.arange(12, 120, 24) / 10, units).assign_attrs(
        source="CAM"
    )
    return ends_at(trace(data.rename(u="U", v="V"), (5, 0), {"start": "2020-01-02"}), *east_of(5, 0, 3.6 * DAY))


SAME = "hours since 2020-01-01"
judge(
    {"monthly, in one unit": lambda: monthly(SAME), "CAM, in one unit": lambda: cam(SAME)},
    {"CAM": cam},
    {"monthly": monthly},
)
