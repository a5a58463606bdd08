"""The levels are heights above the ground, w is the true upward speed, and the file has the ground's altitude. Air that blows along a slope
of 1 in 1,000 keeps its 500 m above the ground. Tidewright takes w for the rate of the height above the ground, and ends at 1,364 m.

Promises: P93, P103.
Cause: nothing in src/dataset/vertical.cpp asks whether levels follow the ground before taking upward_air_velocity for dz/dt.
check_labels_of_levels() in audit/audit.cpp looks only for a 3-D rival, and not for a surface_altitude.
"""

from wind_lib import *


def case(slope):
    levels = (
        "height",
        [10.0, 500, 1000, 2000, 4000],
        {"units": "m", "standard_name": "height", "long_name": "height above ground", "positive": "up"},
    )
    data = box(levels=levels, lon=np.arange(9.0, 20), u=10.0, v=0.0, w=10 * slope)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    ground = np.broadcast_to((data.lon.values - 9) * DEGREE * slope, (data.lat.size, data.lon.size))
    data["orog"] = ("lat", "lon"), ground, {"units": "m", "standard_name": "surface_altitude"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 500, within=5)


judge({"level ground": case(0.0)}, {"a slope of 1 in 1,000": case(1e-3)})
