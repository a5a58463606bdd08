"""A seed table has unsigned longitudes, and ends with a column of E and W under a word that is not known. The seed at 10 W starts at 10 E.

Promises: P52; job-file.md: a column of hemispheres is refused.
Cause: since intake-02, gives_hemispheres() (src/job/unused_columns.cpp) takes any such word for a meaning of its own, as `bank` is.
"""

from wind_lib import *

wind = save(box(lon=np.arange(-60.0, 61)))


def case(heading):
    def run():
        found = trace(wind, f"lon,lat,{heading}\n10,50,W\n20,51,E\n4,53,W\n").x.iloc[0]
        return None if found == -10 else f"10 W starts at {found:g} E"

    return run


judge(
    {"signed": lambda: None if trace(wind, (-10, 50)).x.iloc[0] == -10 else "wrong"},
    {heading: case(heading) for heading in ("hemisphere", "lado", "Seite")},
)
