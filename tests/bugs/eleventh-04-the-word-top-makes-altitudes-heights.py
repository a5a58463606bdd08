"""Levels whose comment is "above mean sea level, from bottom to top" are taken for heights above the ground.

Over hills they are refused, with a remedy that would give a wrong answer. Going on from them to altitudes is refused,
and going on to true heights above the ground is accepted.

Promises: P93, P103. A regression from the fix of intake-03, which brings back sixth-04.
Cause: src/dataset/cf/datum.cpp, datum_of() ignores a comment that has "top", "site" or "station" anywhere.
"""

from sixth_lib import *

PLAIN = {"standard_name": "height", "comment": "above mean sea level"}
WORDY = {"standard_name": "height", "comment": "above mean sea level, from bottom to top"}
ALTITUDE, HEIGHT = {"standard_name": "altitude"}, {"standard_name": "height", "long_name": "height above ground"}


def air(said):
    levels = "level", [10.0, 500, 1000, 2000, 4000], {"units": "m", "positive": "up"} | said
    data = box(levels=levels, lon=np.arange(9.0, 20), u=10.0, v=0.0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    return data


def over_hills(said):
    data = air(said)
    data["orog"] = ("lat", "lon"), np.broadcast_to(10 * data.lon.values, (data.lat.size, data.lon.size)), {"units": "m"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 1364)


def going_on(first, second):
    def run():
        earlier = traced("rk4", air(first), lon=10, lat=0, z=500)
        traced("rk4", air(second), continue_from=earlier, start="2020-01-01T01")
        return "an altitude is taken for a height above the ground" if second is HEIGHT else None

    return run


judge(
    {"a plain comment, over hills": over_hills(PLAIN), "a plain comment, on to altitudes": going_on(PLAIN, ALTITUDE)},
    {"a plain comment, on to heights": going_on(PLAIN, HEIGHT), "on to heights": going_on(WORDY, HEIGHT)},
    {"over hills": over_hills(WORDY), "on to altitudes": going_on(WORDY, ALTITUDE)},
)
