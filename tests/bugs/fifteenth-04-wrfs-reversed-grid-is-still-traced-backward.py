"""WRF's grid has lost COSALPHA, and its rows and columns are reversed. It is refused by MAP_PROJ and STAND_LON, but not if XLONG has been
renamed, or on a Mercator map far from STAND_LON, which has no bearing on that map. A wind to the east then blows to the west.

Promise: P93.
Cause: src/dataset/audit/points.cpp, check_wrfs_map(), needs the name XLONG, and points within 80 degrees of STAND_LON on every map.
"""

from wind_lib import *

plain = wrf()[["U10", "V10", "XLONG", "XLAT", "XTIME"]]

renamed = plain.copy(deep=True).rename(XLONG="lon", XLAT="lat")
renamed.U10.attrs["coordinates"] = renamed.V10.attrs["coordinates"] = "lon lat XTIME"

mercator = plain.copy(deep=True).assign_attrs(MAP_PROJ=3, STAND_LON=0.0, TRUELAT1=45.0)
projection = pyproj.Proj(f"+proj=merc +lat_ts=45 +R={RADIUS}")
x, y = projection(-122, 45)
cells = np.meshgrid(x + 30e3 * np.arange(-20, 20), y + 30e3 * np.arange(-15, 15))
mercator.XLONG[:], mercator.XLAT[:] = projection(*cells, inverse=True)
mercator.U10[:], mercator.V10[:] = 3, 0


def case(wind):
    return lambda: ends_at(trace(wind, (-122, 45), wind=["U10", "V10"]), *east_of(-122, 45, 3 * DAY))


grids = {"Lambert": plain, "renamed": renamed, "Mercator": mercator}
judge(
    {name: case(grid) for name, grid in grids.items()},
    {f"{name}, reversed": case(reverse(grid, "south", "west")) for name, grid in grids.items()},
)
