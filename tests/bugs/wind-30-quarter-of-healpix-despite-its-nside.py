"""The first quarter of a HEALPix grid of nside 32 is taken for a whole one of nside 16. docs/on-trust.md says to keep `healpix_nside`.
It is kept, as an attribute of the file or of the winds, and is not heard.

Promises: P187, P93.
Cause: src/dataset/cf/rings.cpp, read_healpix() calls check_size() only for a mapping or an index of cells.
"""

from wind_lib import *

import healpy

lon, lat = healpy.pix2ang(32, np.arange(12 * 32**2), nest=True, lonlat=True)


def case(cells, of_file={}, of_winds={}):
    u = 20 * np.cos(np.radians(lat))
    data = xr.Dataset(
        {"u": (("time", "cell"), [u, u], SPEED | of_winds), "v": (("time", "cell"), [0 * u, 0 * u], SPEED | of_winds)},
        {"time": ("time", [0.0, 24], HOURS)},
        of_file,
    ).isel(cell=slice(cells))
    return lambda: ends_at(trace(data, (45, 20), healpix_order="nested"), 45 + 20 * DAY / DEGREE, 20, km=5)


NSIDE = {"healpix_nside": 32}
judge(
    {"whole": case(None, NSIDE, NSIDE)},
    {"nside of the file": case(3072, of_file=NSIDE), "nside of the winds": case(3072, of_winds=NSIDE)},
)
