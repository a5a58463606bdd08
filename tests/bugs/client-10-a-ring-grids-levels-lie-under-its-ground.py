"""`level_heights` are measured from the ground, and `ground_height` shows it: the lowest level is at 10 m under a ground of 1,000 m.
A regular grid is refused for that. A HEALPix grid is traced with the wind of 1,000 m higher up.

Promises: P93, P103, P187.
Cause: src/dataset/heights.cpp compares the lowest level with the ground on all grids but rings (the rest of heights-03).
"""

from wind_lib import *

HEIGHTS = np.array([10.0, 500, 1000, 2000, 4000, 6000])


def case(is_healpix, offset):
    axes = (
        {}
        if is_healpix
        else {"lat": ("lat", np.linspace(-90, 90, 19), NORTH), "lon": ("lon", np.arange(36) * 10.0, EAST)}
    )
    across, shape = (("cell",), (768,)) if is_healpix else (("lat", "lon"), (19, 36))
    h = np.multiply.outer(HEIGHTS, np.ones(shape))
    data = xr.Dataset(
        {
            "u": (("time", "lev", *across), [h / 200] * 2, SPEED),
            "v": (("time", "lev", *across), [h * 0] * 2, SPEED),
            "h": (("lev", *across), h + offset, {"units": "m"}),
            "orog": (across, np.full(shape, 1000.0), {"units": "m"}),
        },
        {"time": ("time", [0.0, 24], HOURS), "lev": np.arange(1, 7)} | axes,
    )
    keys = {"healpix_order": "ring"} if is_healpix else {}
    return lambda: ends_at(
        trace(data, (10, 0, 2000), level_heights="h", ground_height="orog", **keys), *east_of(10, 0, 5 * DAY)
    )


judge(
    {"regular, altitudes": case(False, 1000), "HEALPix, altitudes": case(True, 1000)},
    {"regular, above the ground": case(False, 0), "HEALPix, above the ground": case(True, 0)},
)
