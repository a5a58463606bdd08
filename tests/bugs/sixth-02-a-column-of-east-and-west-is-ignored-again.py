"""A seed file gives unsigned longitudes, and beside them a column of E and W. Under headings such as GPSLongitudeRef (EXIF's own),
LongDir, EorW or hemis, that column is ignored, and the seed at 10 W starts at 10 E. The fix of fourth-03 opened this again.

Promises: P52; job-file.md: a column of hemispheres is refused.
Cause: src/job/unused_columns.cpp, gives_hemispheres() now needs a heading from a list (Heading::may_name_a_hemisphere), and headings are not
split at capitals. That the column holds both E and W and nothing else, right after the longitudes, counts for nothing.
"""

from wind_lib import *

wind = save(box(lon=np.arange(-60.0, 61)))


def case(heading):
    def run():
        found = trace(wind, f"lon,{heading},lat\n10,W,50\n20,E,51\n3,W,52\n").x.iloc[0]
        return None if found == -10 else f"10 W starts at {found:g} E"

    return run


judge(
    {"signed": lambda: None if trace(wind, (-10, 50)).x.iloc[0] == -10 else "wrong"},
    {heading: case(heading) for heading in ("hemisphere", "GPSLongitudeRef", "LongDir", "EorW", "hemis", "WE_flag")},
)
