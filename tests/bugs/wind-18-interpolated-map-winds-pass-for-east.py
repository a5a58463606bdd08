"""Winds along a Lambert map are put on longitudes and latitudes with xarray's `interp`, which turns nothing. They keep the standard_names
x_wind and y_wind, and their grid_mapping still names the Lambert map in the file. They are traced as east and north, here 17° off.
docs/on-trust.md says that regridded winds cannot be noticed, but these say which map they lie along.

Promises: P93, P104, P320.
Cause: src/dataset/cf/direction.cpp, sign_of_another_grid() needs a regridder's mark or a known model, and does not look at the grid_mapping.
"""

from wind_lib import *

data = on_map(along_grid=True)
lon = xr.DataArray(np.arange(-126, -118, 0.25), dims="lon", attrs=EAST)
lat = xr.DataArray(np.arange(43.5, 46.5, 0.25), dims="lat", attrs=NORTH)
x, y = (xr.DataArray(each, {"lat": lat, "lon": lon}) for each in LAMBERT(*np.meshgrid(lon, lat)))


def case(data):
    return lambda: ends_at(trace(data, (-124, 45)), *east_of(-124, 45, 3 * DAY))


judge({"on the map": case(data)}, {"interpolated": case(data.interp(x=x, y=y).drop_vars(["x", "y"]))})
