"""A table of receptors is saved as a spreadsheet's plain "CSV", which on Windows is not UTF-8. The job is accepted with no warning,
and in the export each accented letter has become U+FFFD. The names no longer match the user's table, and two stations
whose names differ only in such a letter get the same name, which is otherwise refused.

Promises: P312, P58, P52.
Cause: src/job/table.cpp and release_in() in src/job/releases.cpp take any bytes for a name, and the export replaces those that are no UTF-8.
"""

from user_lib import *

NAMES = ["Hohenpeißenberg", "Utö", "Utø"]


def names(encoding):
    table = "name,lon,lat\n" + "".join(f"{name},5,0\n" for name in NAMES)
    result = traced(wind(), release=[{"file": saved(table.encode(encoding), ".csv"), "count": 1}])
    return differs("the names", ascii(result.tidewright_releases.splitlines()), ascii(NAMES))


judge({"UTF-8": lambda: names("utf-8")}, {"Windows-1252": lambda: names("cp1252")})
