"""A Python physics declares `mass=(1.0, "g")`, and a release gives 2 kg. The result says 2 g.
Seeds' arrays and earlier jobs in other units than the keyword's are refused.

Promises: P86, P312, P268.
Cause: src/job/releases.cpp, read_releases() never compares "kg" with physics.keyword_units["mass"].
"""

from client_lib import *


def case(units, wanted):
    def run():
        release = {"name": "stack", "place": [10, 0], "mass": 2.0, "count": 1}
        found = in_python(save(box()), tw.physics(tw.rk4, mass=(1.0, units)), releases=[release]).mass.iloc[0]
        return None if found == wanted else f"2 kg are recorded as {found:g} {units}"

    return run


judge({"kg": case("kg", 2)}, {"g": case("g", 2000)})
