"""CAM dates a mean by its end, and Tidewright moves it to the middle of its bounds. Two everyday edits make that silently wrong:

- `ds[["U", "V"]]` (or `ncks -C`) drops time_bnds. The file still says source = "CAM", "time: mean" and bounds = "time_bnds", but the means
  are traced half a period late. So tw.trace(ds) and tw.trace(ds[["U", "V"]]) differ.
- `cdo shifttime,-12hour`, the usual correction of CAM's labels, moves the bounds too. The labels are now right, and 0.11.0 traced them rightly.
  They are moved a second time.

Promises: P93, P92.
Cause: src/dataset/cf/times.cpp, add_means() takes bounds that are named but absent for "no means", and centre_means() heeds no `history`.
"""

from wind_lib import *

ends = np.arange(1.0, 7)
data = box(hours=ends, u=lambda d: 2 * (d.time - 0.5), v=0.0).rename(u="U", v="V")  # 2 m/s more each day
data["time"] = "time", ends, {"units": "days since 2020-01-01 00:00:00", "calendar": "noleap", "bounds": "time_bnds"}
data["time_bnds"] = ("time", "nbnd"), np.column_stack([ends - 1, ends])
data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
data.attrs["source"] = "CAM"
whole = save(data)


def case(file):
    return lambda: ends_at(trace(file, (10, 20), time={"start": "2020-01-03T00:00:00Z"}), *east_of(10, 20, 5 * DAY))


judge(
    {"CAM's file": case(whole)} if "--old" not in sys.argv else {},
    {
        "U and V selected in xarray": case(save(xr.open_dataset(whole)[["U", "V"]])),
        "cdo shifttime": case(cdo("shifttime,-12hour", whole)),
    },
)
