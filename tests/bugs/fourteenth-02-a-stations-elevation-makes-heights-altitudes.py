"""Levels with the standard name `height` are taken for altitudes, if their comment gives the station's elevation in other words than
intake-03's. Air that keeps 500 m above a slope ends at 1,364 m, though the ground is in the file.

Promises: P93, P103. A regression from the fix of eleventh-04, which brings back intake-03.
Cause: src/dataset/cf/datum.cpp, places_something_else() heeds "top", "site" and "station" only before the sea, and in the same clause.
"""

from wind_lib import *

SLOPE = np.broadcast_to(np.arange(61) * DEGREE * 1e-3, (71, 61))


def case(comment, ground=SLOPE, rise=0.01):
    said = {"units": "m", "standard_name": "height", "comment": comment}
    data = box(levels=("height", [10, 500, 1000, 2000, 4000], said), u=10.0, v=0.0, w=rise)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    data["orog"] = ("lat", "lon"), ground, {"units": "m"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 500, within=5)


COMMENTS = [
    "the station is 120 m above sea level",
    "elevation above sea level of the station: 120 m",
    "Site: Lindenberg; elevation: 98 m above sea level",
    "20 km above sea level is the model top",
]
judge({"level ground": case(COMMENTS[1], 0 * SLOPE, 0.0)}, {comment: case(comment) for comment in COMMENTS})
