"""CAM and POP label a mean with the end of its period, and say so in `time_bnds` and `cell_methods`. The same daily means, with the same bounds,
give paths 104 km apart after a day, by whether `time` is their middle or their end. Monthly means are 15 days late.

Promises: P93, P92 (docs/wind-files.md: "A snapshot is dated by when it is valid"). That page dates a mean by its end only for GRIB.
Cause: src/dataset/cf/times.cpp, add_means(), reads the bounds only to judge gaps.
"""

from wind_lib import DAY, HOURS, box, east_of, ends_at, judge, np, trace


def drifts(label):
    """The wind grows by 0.1 m/s each hour."""
    data = box(hours=np.arange(12, 120, 24.0), u=lambda data: data.time / 10, v=0.0).assign_attrs(source="CAM")
    middles = data.time.values
    data = data.assign_coords(time=("time", middles + label, HOURS | {"bounds": "time_bnds"}))
    data["time_bnds"] = ("time", "nbnd"), np.c_[middles - 12, middles + 12]
    for name in "uv":
        data[name].attrs["cell_methods"] = "time: mean"
    return ends_at(trace(data.rename(u="U", v="V"), (5, 0), {"start": "2020-01-02"}), *east_of(5, 0, 3.6 * DAY))


judge({"labelled at the middle": lambda: drifts(0)}, {"labelled at the end": lambda: drifts(12)})
