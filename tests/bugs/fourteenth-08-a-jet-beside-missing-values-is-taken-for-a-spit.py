"""A narrow jet of 460 m/s from west to east is refused as an undeclared marker, if it runs into values that are declared missing.

Promises: P93. A regression from the fix of eleventh-02.
Cause: src/dataset/audit/values.cpp, is_spit() takes the edge of what is missing for a steep end, and not for an edge of the plane.
"""

from wind_lib import *


def case(last_lon):
    data = box(
        u=lambda d: (10 + 450 * np.exp(-(((d.lat - 30) / 1.4) ** 2))).where((d.lon <= last_lon) | (d.lat < 20)), v=0.0
    )
    return lambda: ends_at(trace(data, (10, 0)), *east_of(10, 0, 10 * DAY))


judge({"none missing": case(60)}, sound={"a corner missing": case(45)})
