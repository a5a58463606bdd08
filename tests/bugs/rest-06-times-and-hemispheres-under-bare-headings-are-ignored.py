"""A seed table's hours under the heading `h` are ignored, so all seeds start at once. Under `hour`, they are refused.

Promises: P303, and job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".
Cause: src/job/unused_columns.cpp needs the heading to agree, since sound tables have other numbers (fourth-03).
"""

from user_lib import *


def seeded(table):
    return traced(wind(), particles={"file": saved(table, ".csv")})


def hours(heading):
    return differs("the release", releases_of(seeded(f"lon,lat,{heading}\n5,0,0\n5,0,6\n"))[1], "2020-01-01T06:00")


def sides(heading):
    return differs("latitudes", seeded(f"lon,lat,{heading}\n5,3,S\n5,2,N\n").lat.values[:, 0].tolist(), [-3, 2])


def refused(case, heading):
    try:
        return case(heading)
    except tw.BadInput:
        return None


judge(
    {"hour": lambda: refused(hours, "hour"), "S and N": lambda: refused(sides, "c")},
    {"h": lambda: hours("h")},
)
