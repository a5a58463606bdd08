"""docs/on-trust.md says that reversed rows and columns cannot be noticed "unless WRF's COSALPHA shows it". With COSALPHA in the file,
U10 and V10 are accepted all the same, and blow backward. So are ROMS's currents, though `angle` contradicts the points by 180°.

Promises: P93, P104.
Cause: src/dataset/cf/stagger.cpp, is_turned_round() is called only for a variable on west_east_stag.
src/dataset/mesh/describe.cpp, check_cells() tests only the handedness, and no model's own angle.
"""

from wind_lib import *


def air(data):
    return lambda: ends_at(trace(data, (-124, 45), wind=["U10", "V10"]), *east_of(-124, 45, 3 * DAY))


def sea(data):
    return lambda: ends_at(trace(data, (11, 1.5)), *east_of(11, 1.5, 0.5 * DAY))


judge(
    {"WRF": air(wrf()), "ROMS": sea(roms())},
    {
        "U10 reversed": air(reverse(wrf(), "south_north", "west_east")),
        "ROMS reversed": sea(reverse(roms(), "eta_", "xi_")),
    },
)
