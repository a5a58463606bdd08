"""A HEALPix file's own attribute `healpix_order` says "nested", as its cells are, and its `crs` says "ring". The conflict is not noticed.

Promises: P93, P187. It is the rest of rings-03.
Cause: src/dataset/cf/rings.cpp, order_of(), does not hear the attributes of the whole file once the grid_mapping has spoken.
"""

import healpy
from wind_lib import DAY, HOURS, SPEED, east_of, ends_at, judge, np, trace, xr


def drifts(order):
    lat = healpy.pix2ang(16, np.arange(3072), nest=True, lonlat=True)[1]
    data = xr.Dataset(
        {
            name: (("time", "cell"), np.stack([values] * 3), SPEED | {"grid_mapping": "crs"})
            for name, values in (("u", 10 * np.cos(np.radians(lat))), ("v", 0 * lat))
        },
        {"time": ("time", [0.0, 24, 48], HOURS)},
        {"healpix_order": "nested"},
    )
    data["crs"] = (), 0, {"grid_mapping_name": "healpix", "healpix_nside": 16, "healpix_order": order}
    return ends_at(trace(data, (5, 60)), *east_of(5, 60, 5 * DAY), km=3)


judge({"both agree": lambda: drifts("nested")}, {"they conflict": lambda: drifts("ring")})
