"""A GRIB 2 grid of longitudes and latitudes whose points are offset by half a cell (WMO flag table 3.4, bits 5 to 7) is traced without the offset.

The same flags on a Lambert, polar or rotated grid are refused as "staggered".

Promises: P93, P322.
Cause: src/dataset/grib/eccodes_tasks.cpp, read_grid() looks at those bits only `if (is_map || is_rotated)`.
"""

from spec_lib import *


def case(flags, offset):
    """The eastward wind, in m/s, is the longitude."""
    file = file_of(
        with_octets(field(BOX, name, values, forecastTime=step), 3, 72, bytes([flags]))
        for step in (0, 24)
        for name, values in (("u", np.arange(61) + offset), ("v", 0))
    )
    return lambda: ends_at(trace(file, (10, 0)), 10 * np.exp(DAY / DEGREE), 0)


judge({"no offset": case(0, 0)}, {"all rows offset": case(0b1100, 0.5)})
