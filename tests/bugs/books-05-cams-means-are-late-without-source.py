"""CAM's daily means are traced half a day late once the global attribute `source` is lost, as in a Dataset that is built from U and V.
Their `cell_methods` and bounds still say that each label is the end of its mean.

Promise: P93.
Cause: only `source` marks a file as CAM's (src/dataset/cf/producers.cpp), and other producers' means are dated by their labels.
"""

from wind_lib import *

ends = np.arange(1.0, 7)
data = box(hours=ends, U=lambda d: 2 * (d.time - 0.5), V=0.0)  # 2 m/s more each day
data["time"] = "time", ends, {"units": "days since 2020-01-01 00:00:00", "calendar": "noleap", "bounds": "time_bnds"}
data["time_bnds"] = ("time", "nbnd"), np.column_stack([ends - 1, ends])
data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"


def case(file):
    return lambda: ends_at(trace(file, (10, 20), {"start": "2020-01-03"}, wind=["U", "V"]), *east_of(10, 20, 5 * DAY))


judge({"CAM's file": case(data.assign_attrs(source="CAM"))}, {"without source": case(data)})
