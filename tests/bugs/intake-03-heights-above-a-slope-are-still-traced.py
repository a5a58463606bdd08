"""client-02 remains, with the ground in the wind's own file: air that keeps 500 m above a slope ends at 1,364 m.

- The levels have the standard_name "height", and a comment that mentions the sea. Since the fix of sixth-04 they are taken for altitudes.
- The levels are a "height a.g.l.", or have the standard_name "height_above_ground".
- The ground is ECMWF's surface_geopotential, wgrib2's HGT_surface, or CF's ground_level_altitude.

Promises: P93, P103. on-trust.md excepts only a wind's file that lacks the ground.
Cause: src/dataset/cf/datum.cpp, datum_of() lets any comment with "above sea level" overrule the standard name. In
src/dataset/audit/audit.cpp, check_slopes() ignores Datum::ground for its own shorter list, and is_the_ground() lacks those names.
"""

from wind_lib import *

HEIGHT = {"standard_name": "height"}


def case(said, name="orog", slope=1e-3, factor=1.0, **of_ground):
    levels = ("height", [10.0, 500, 1000, 2000, 4000], {"units": "m", "positive": "up"} | said)
    data = box(levels=levels, lon=np.arange(9.0, 20), u=10.0, v=0.0, w=10 * slope)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    ground = np.broadcast_to((data.lon.values - 9) * DEGREE * slope, (data.lat.size, data.lon.size))
    data[name] = ("lat", "lon"), factor * ground, {"units": "m"} | of_ground
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 500, within=5)


judge(
    {"level ground": case(HEIGHT, slope=0.0)},
    {
        "height and orog": case(HEIGHT),
        "a comment on the top": case(HEIGHT | {"comment": "The model top is at 20 km a.s.l."}),
        "a comment on the site": case(HEIGHT | {"comment": "Site elevation: 350 m above sea level"}),
        "a.g.l.": case({"long_name": "height a.g.l."}),
        "height_above_ground": case({"standard_name": "height_above_ground"}),
        "surface_geopotential": case(HEIGHT, "z", factor=9.80665, standard_name="surface_geopotential", units="m2 s-2"),
        "HGT_surface": case(HEIGHT, "HGT_surface"),
        "ground_level_altitude": case(HEIGHT, "zs", standard_name="ground_level_altitude"),
    },
)
