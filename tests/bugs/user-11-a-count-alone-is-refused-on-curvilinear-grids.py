"""docs/job-file.md says that `region` is "the whole grid by default", and the README's example gives only a count.
On a regional grid that is turned or projected, as ROMS's, NEMO's and a polar map's are, that job is refused:
"region: (...) is outside the grid, in none of its cells". The user gave no region, and no region can fill such a grid.

Promises: P85, P104, P52.
Cause: src/job/seeds.cpp takes the grid's bounding box for the default, and src/job/places.cpp, check_on_grid(), judges it as if the user had given it.
"""

from user_lib import *


def fills(turn):
    j, i = np.mgrid[:30, :40]
    lon, lat = 10 + 0.1 * (i * np.cos(turn) - j * np.sin(turn)), 0.1 * (i * np.sin(turn) + j * np.cos(turn))
    sea = xr.Dataset(
        {
            name: (
                ("time", "j", "i"),
                np.zeros((2, 30, 40)),
                {"units": "m/s", "standard_name": f"{way}ward_sea_water_velocity"},
            )
            for name, way in (("u", "east"), ("v", "north"))
        },
        {
            "time": xr.date_range("2020-01-01", periods=2),
            "lon": (("j", "i"), lon, {"units": "degrees_east"}),
            "lat": (("j", "i"), lat, {"units": "degrees_north"}),
        },
    )
    return differs("the particles within the grid", int((traced(sea, particles={"count": 200}).status == 1).sum()), 200)


judge(
    {"a grid that is not turned": lambda: fills(0.0)},
    {"a grid turned by 20 degrees": lambda: fills(np.radians(20))},
    may_refuse=False,
)
