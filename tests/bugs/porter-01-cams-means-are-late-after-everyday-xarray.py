"""CAM dates a mean by its end, and Tidewright moves it to the middle of `time_bnds`. After everyday steps in xarray the bounds are still
there, but are passed over, and the means are traced half a period late with no warning:

- `xr.concat(members, "member")` and `ds.where(...)` give the bounds further dimensions, and `ds.transpose(..., "time")` turns them.
- `ds.convert_calendar("standard")` leaves them in the old calendar. The Dataset is then late, while its saved file is right.
- `ds["time"] = ds.indexes["time"].to_datetimeindex()` drops the attribute `bounds`.

Promises: P93, P92; wind-files.md: CAM's means are dated by the middle of their bounds; CHANGELOG.md: without them they are refused.
Cause: src/dataset/cf/times.cpp. add_means() gives no means for bounds of another shape, and centre_means() refuses only if they are named
and absent. It moves nothing if the labels are not their ends, even where the bounds do not enclose the labels.
"""

from client_lib import *

ends = np.arange(1.0, 7)
data = box(hours=ends, U=lambda d: 2 * (d.time - 0.5), V=0.0)  # 2 m/s more each day
data["time"] = "time", ends, {"units": "days since 2020-01-01 00:00:00", "calendar": "noleap", "bounds": "time_bnds"}
data["time_bnds"] = ("time", "nbnd"), np.column_stack([ends - 1, ends])
data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
history = xr.load_dataset(save(data.assign_attrs(source="CAM")))


def case(field):
    return lambda: ends_at(in_python(field, lon=10, lat=20, start="2020-01-03"), *east_of(10, 20, 5 * DAY))


def ensemble(variables):
    return xr.concat([history, history], pd.Index([0, 1], name="member"), data_vars=variables)


judge(
    {
        "CAM's file": case(history),
        "members joined along U and V alone": case(ensemble(["U", "V"])),
        "another calendar, saved": case(save(history.convert_calendar("standard"))),
    },
    {
        "members joined": case(ensemble("all")),
        "members joined, saved": case(save(ensemble("all"))),
        "a region by where": case(history.where(history.lat > 0, drop=True)),
        "time last": case(history.transpose(..., "time")),
        "another calendar": case(history.convert_calendar("standard")),
        "numpy's dates": case(history.assign_coords(time=history.indexes["time"].to_datetimeindex())),
    },
)
