"""A row called Total, with the sums of the rows below it, is released, and doubles the mass. The control has no such row.

Promise: P538.
Cause: src/job/totals.cpp and release_table.cpp compare a row only with those above it.
"""

from wind_lib import *


def case(first=""):
    def error():
        table = text_file(f"name,lon,lat,height,mass\n{first}kiln,5,1,10,1\nmill,6,2,10,2\nforge,9,4,10,4\n")
        mass = mass_left(weather(), {"file": table, "count": 1})
        return None if mass == 7 else f"releases {mass:g} kg, for 7"

    return error


judge(
    {"no totals": case()},
    doubtful={"all sums": case("Total,20,7,30,7\n"), "a place filled in by hand": case("Total,7,2,10,7\n")},
)
