"""A GRIB 2 map gives a western longitude with the sign bit, as GRIB 1 does. The whole map is silently put elsewhere.

The WMO asks for 0 to 360, but some writers do this, and on a regular grid it is read rightly. In the templates of Lambert, polar
and rotated grids ecCodes reads the number as unsigned, so -8 comes as 2155.48, which is then wrapped to -4.52.

Promises: P93, P187.
Cause: src/dataset/grib/eccodes_tasks.cpp, read_map() and read_pole() never ask whether an angle is in range, and std::remainder hides it.
"""

from spec_lib import *

LAMBERT_GRID = {
    "gridType": "lambert",
    "Ni": 200,
    "Nj": 100,
    "scanningMode": 64,
    "resolutionAndComponentFlags": 48,
    "latitudeOfFirstGridPoint": 35_000_000,
    "LoV": 10_000_000,
    "DxInMetres": 25_000,
    "DyInMetres": 25_000,
    "Latin1": 45_000_000,
    "Latin2": 45_000_000,
    "LaD": 45_000_000,
}
MAP = pyproj.Proj(f"+proj=lcc +lat_1=45 +lat_2=45 +lat_0=45 +lon_0=10 +R={RADIUS}")
corner = MAP(-8, 35)
on_the_map = MAP(*np.meshgrid(corner[0] + 25e3 * np.arange(200), corner[1] + 25e3 * np.arange(100)), inverse=True)[0]
REGULAR = BOX | {"longitudeOfLastGridPoint": 52_000_000}
ROTATED = {"gridType": "rotated_ll"} | BOX | {"latitudeOfSouthernPole": -90_000_000, "resolutionAndComponentFlags": 48}
EASTERN, SIGNED = (number.to_bytes(4, "big") for number in (352_000_000, 2**31 + 8_000_000))


def case(grid, octet, longitudes, lat, written):
    """The eastward wind, in m/s, is half the longitude."""
    file = file_of(
        with_octets(field(grid, name, values, forecastTime=step), 3, octet, written)
        for step in (0, 24)
        for name, values in (("u", longitudes / 2), ("v", 0))
    )
    return lambda: ends_at(trace(file, (15, lat)), 15 * np.exp(DAY / 2 / DEGREE / np.cos(np.radians(lat))), lat)


lambert_, rotated = (LAMBERT_GRID, 43, on_the_map, 48), (ROTATED, 77, np.arange(-8, 53), 0)
judge(
    {
        "Lambert, from 352": case(*lambert_, EASTERN),
        "rotated, pole at 352": case(*rotated, EASTERN),
        "regular, from -8": case(REGULAR, 51, np.arange(-8, 53), 0, SIGNED),
    },
    {"Lambert, from -8": case(*lambert_, SIGNED), "rotated, pole at -8": case(*rotated, SIGNED)},
)
