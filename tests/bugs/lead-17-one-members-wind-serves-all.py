"""Row known-24. One member's wind is silently given to all three, though the files show that the others are missing.

wind-files.md says that a variable with no members serves all. In the first case u and v do have members, in the files before and after
one that lacks the dimension. In the second, v's attributes say which one member it is. Members end over 100 km off. The control has
every member in every file. A v that keeps its number as a coordinate is refused already.

Promises: P317 (each variable and member must have each snapshot once), P93 (what is in doubt is refused), P319.
Cause: src/dataset/describe.cpp takes any record with `!its_number` for every member, snapshot by snapshot, even in a wind's component.
"""

import sys

sys.dont_write_bytecode = True
from wind_lib import *

all_three = xr.concat([box(u=0.0, v=3.0 * member) for member in range(3)], "number").assign_coords(number=[0, 1, 2])
one = all_three.isel(number=1, drop=True)
marked = one[["v"]].copy(deep=True).assign_attrs(realization_index=1)
marked.v.attrs["GRIB_perturbationNumber"] = 1


def case(*files):
    return lambda: ends_at(trace(list(files), (10, 10)), 10, 10 + 6 * DAY / DEGREE)


judge(
    {"every file has every member": case(*[all_three.isel(time=[nth]) for nth in range(3)])},
    {
        "the middle file has one member": case(all_three.isel(time=[0]), one.isel(time=[1]), all_three.isel(time=[2])),
        "v's attributes name its member": case(all_three[["u"]], marked),
    },
)
