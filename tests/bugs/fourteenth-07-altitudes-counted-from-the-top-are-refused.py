"""Levels whose comment is "counted from the top, in metres above sea level" are still taken for heights above the ground.
Over hills they are refused, with a remedy that would give a wrong answer.

Promises: P93, P103. A regression from the fix of intake-03, which that of eleventh-04 leaves.
Cause: src/dataset/cf/datum.cpp, places_something_else() takes any "top" before the sea for the model's, but for five phrases.
"""

from wind_lib import *

SLOPE = np.broadcast_to(np.arange(61) * 10.0, (71, 61))


def case(comment):
    said = {"units": "m", "standard_name": "height", "comment": comment}
    data = box(levels=("height", [4000, 2000, 1000, 500, 10], said), u=10.0, v=0.0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    data["orog"] = ("lat", "lon"), SLOPE, {"units": "m"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 1364)


COMMENTS = [
    "counted from the top, in metres above sea level",
    "from the top downwards, above sea level",
    "height of each layer's top above sea level",
]
judge({"a plain comment": case("in metres above sea level")}, sound={comment: case(comment) for comment in COMMENTS})
