"""A job on levels whose standard_name is `altitude` ends at 1,500 m, which is 500 m above a ground of 1,000 m. The next, on levels that are `height`
above the ground, starts it 1,500 m above the ground. Both files say what their z is, and other units, directions and calendars are refused.

Promises: P87, P313, P93.
Cause: an export's z drops the levels' standard_name (src/export/layout.cpp), so check_direction() in src/job/continuation.cpp compares only `positive`.
"""

from client_lib import *

HEIGHTS = np.array([10.0, 500, 1000, 4000])


def winds(meaning):
    ground = 1000 * (meaning == "altitude")
    data = box(
        levels=("z", HEIGHTS + ground, {"units": "m", "standard_name": meaning, "positive": "up"}),
        u=lambda d: (d.z - ground) / 200,
        v=0.0,
    )
    data["orog"] = ("lat", "lon"), np.full((71, 61), 1000.0), {"units": "m", "standard_name": "surface_altitude"}
    return save(data)


in_python(winds("altitude"), lon=10, lat=0, z=1500, out="first.nc")


def case(meaning):
    return lambda: ends_at(
        in_python(winds(meaning), continue_from="first.nc", start="2020-01-02"), *east_of(10, 0, 5 * DAY)
    )


judge({"altitudes again": case("altitude")}, {"heights above the ground": case("height")})
