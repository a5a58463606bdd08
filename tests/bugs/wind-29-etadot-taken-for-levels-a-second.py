"""With levels = "as labelled", which the refusal of model levels offers, z is the level's number, and ECMWF's `etadot` is accepted as the third wind.
It is a rate of eta, which runs from 0 to 1, and is taken for levels a second. With 60 levels, vertical motion is 60 times too slow.

Promises: P93, P103. (docs/levels.md: "The third wind is omega, not etadot".)
Cause: src/dataset/describe.cpp, describe_variables() refuses etadot only `if (firsts_[0]->hybrid)`.
"""

from wind_lib import *


def case(labels, start, end):
    data = box(
        levels=("hybrid", labels, {"long_name": "hybrid level", "units": "1", "positive": "down"}),
        u=1.0,
        v=0.0,
        etadot=1e-6,
        lon=np.arange(0.0, 61, 5),
        lat=np.arange(0.0, 41, 5),
    )
    data.etadot.attrs = {"units": "s**-1", "long_name": "Eta-coordinate vertical velocity"}
    wind = ["u", "v", "etadot"][: 2 + (start != end)]
    return lambda: ends_at_z(trace(data, (10, 20, start), levels="as labelled", wind=wind), end, 2.5)


numbers = np.arange(1.0, 61)
judge({"two winds": case(numbers, 40, 40)}, {"etadot": case(numbers, 40, 40 + 60 * 1e-6 * DAY)})
