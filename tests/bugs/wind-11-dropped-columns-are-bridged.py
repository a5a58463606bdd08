"""xarray's `where(sea, drop=True)` and `dropna` remove the columns that are all land, and a mosaic may lack a tile. The axis of 0.25° then has one
cell of 4°. It is taken for an uneven grid: currents are interpolated across the hole, and a particle crosses 400 km of land.

Promises: P93, P321.
Cause: src/dataset/cf/grid.cpp, find_gap(): a cell that dwarfs its neighbours is a gap only if it is also 20° wide, and only on a sphere.
"""

from wind_lib import *


def coast(d):
    return xr.where((d.lon > 11) & (d.lon < 15), np.nan, 1.0)


sea = box(lon=np.arange(0, 30, 0.25), lat=np.arange(15, 25, 0.25), u=lambda d: 10 * coast(d), v=lambda d: 0 * coast(d))


def case(data):
    def run():
        last = trace(data, (10, 20)).iloc[-1]
        return (
            None
            if last.x < 11.25
            else f"ends ({last.status}) at {last.x:.2f} east, beyond the land from 11.25 to 14.75"
        )

    return run


judge({"with the land": case(sea)}, {"land dropped": case(sea.where(sea.u.notnull(), drop=True))})
