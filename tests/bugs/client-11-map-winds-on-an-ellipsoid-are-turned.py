"""One wind on one Lambert map is given along the map's axes, and as eastward and northward. On a sphere the two end 4 m apart after 850 km.
On WGS84 they end 1.9 km apart, whatever the cells' size.

Promises: P104, P93.
Cause: a map's directions are taken from its points' longitudes and latitudes as if on a sphere (src/field/grids), where a map that is conformal
on the ellipsoid is not. This was known-25.
"""

from wind_lib import *

START = 40, 30


def case(earth, cell=2e4):
    lambert = pyproj.Proj("+proj=lcc +lat_1=30 +lat_2=60 +lon_0=0 " + earth)
    x, y = (middle + np.arange(-1e6, 1e6, cell) for middle in lambert(*START))
    turn = np.radians(lambert.get_factors(*lambert(*np.meshgrid(x, y), inverse=True)).meridian_convergence)

    def records(names, angle):
        winds = 7 * (np.cos(angle) + np.sin(angle)), 7 * (np.cos(angle) - np.sin(angle))
        axes = {
            name: (name, values, {"units": "m", "standard_name": f"projection_{name}_coordinate"})
            for name, values in (("x", x), ("y", y))
        }
        data = xr.Dataset({"crs": ((), 0, lambert.crs.to_cf())}, axes | {"time": ("time", [0.0, 24], HOURS)})
        for short, name, wind in zip("uv", names, winds):
            data[short] = ("time", "y", "x"), [wind] * 2, SPEED | {"standard_name": name, "grid_mapping": "crs"}
        return trace(data, START)

    def run():
        last = records(("eastward_wind", "northward_wind"), turn).iloc[-1]
        return ends_at(records(("x_wind", "y_wind"), 0 * turn), last.x, last.y, km=0.1)

    return run


judge(
    {"a sphere": case(f"+R={RADIUS}")},
    sound={"WGS84": case("+ellps=WGS84"), "WGS84, finer cells": case("+ellps=WGS84", 5e3)},
)
