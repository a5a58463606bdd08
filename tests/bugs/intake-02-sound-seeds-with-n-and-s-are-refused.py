"""Seeds in Europe have a column that holds N and S, or E and W, and is no hemisphere: a river's bank, a coast, or yes and no in Spanish.
They are refused, though 0.11.0 traced them rightly. The fix of sixth-02 brought back this part of fourth-03.

Promises: P303, P291; job-file.md: other columns are ignored.
Cause: src/job/unused_columns.cpp, gives_hemispheres(): has_east_or_north decides under any heading that names_a_label() does not list,
wherever the column stands.
"""

from wind_lib import *

wind = save(box())


def case(heading, first, second):
    def run():
        records = trace(wind, f"name,lon,lat,{heading}\nA,2.1,41.3,{first}\nB,2.6,39.5,{second}\n")
        return None if np.allclose(records.groupby("trajectory").y.first(), [41.3, 39.5]) else "starts elsewhere"

    return run


SIDES = {"bank": "NS", "shore": "NS", "slope": "NS", "activo": "SN", "coast": "EW", "transect": "EW"}
judge(
    {"yes and no": case("active", "Y", "N"), "one bank": case("bank", "S", "S")},
    sound={heading: case(heading, *letters) for heading, letters in SIDES.items()},
)
