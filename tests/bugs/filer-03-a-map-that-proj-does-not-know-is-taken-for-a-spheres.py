"""One wind on an azimuthal equidistant map of an ellipsoid is given along the map, and as east and north. The file has its points, and
the WKT that pyproj writes with PROJ 9.5, whose method PROJ 9.1 does not know. The two paths end 1.8 km apart. In the controls the file
has only CF's parameters, or the map is of a sphere.

Promises: P93; on-trust.md advises to keep the `grid_mapping` of such a map.
Cause: is_of_an_ellipsoid() (src/dataset/mesh/projection.cpp) answers no if PROJ cannot read the projection.
"""

from wind_lib import *


PLACE = 45, 30


def along(earth, left_out="", by_points=True):
    def case():
        chart = pyproj.Proj(f"+proj=aeqd +lat_0=52 +lon_0=10 {earth}")
        x, y = (middle + np.arange(-1e6, 1e6, 2e4) for middle in chart(*PLACE))
        lon, lat = chart(*np.meshgrid(x, y), inverse=True)
        bearing = np.radians(chart.crs.get_geod().inv(lon, lat, *chart(*np.meshgrid(x + 1, y), inverse=True))[0])
        mapping = {key: value for key, value in chart.crs.to_cf().items() if key != left_out}

        def path(ways, winds):
            data = xr.Dataset({"crs": ((), 0, mapping)}, {"time": ("time", [0.0, 24], HOURS)})
            for name, points in ("x", x), ("y", y):
                data.coords[name] = name, points, {"units": "m", "standard_name": f"projection_{name}_coordinate"}
            if by_points:
                data = data.assign_coords(lon=(("y", "x"), lon, EAST), lat=(("y", "x"), lat, NORTH))
            for name, way, wind in zip("uv", ways, winds):
                said = SPEED | {"standard_name": way + "_wind", "grid_mapping": "crs"}
                data[name] = ("time", "y", "x"), [10 * wind + 0 * lon] * 2, said
            return trace(data, PLACE)

        right = path(("eastward", "northward"), (np.sin(bearing), np.cos(bearing))).iloc[-1]
        return ends_at(path("xy", (1, 0)), right.x, right.y, km=0.1)

    return case


try:
    along("+ellps=GRS80", by_points=False)()
    no_verdict("this PROJ knows the WKT that pyproj writes")
except Refused:
    judge(
        {"CF's parameters": along("+ellps=GRS80", "crs_wkt"), "a sphere": along(f"+R={RADIUS}")},
        {"WKT": along("+ellps=GRS80")},
    )
