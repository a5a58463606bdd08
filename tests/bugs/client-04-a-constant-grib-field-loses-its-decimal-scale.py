"""GRIB defines a value as (R + X * 2^E) / 10^D, also if X has no bits. A constant u with R = 50 and D = 1 is 5 m/s, and is traced as 50 m/s.
The same R and D with eight bits of zeros give 5 m/s. Some writers do leave R unscaled in such a message, so refusing it would do.

Promises: P91, P93.
Cause: src/dataset/grib/unpack.cpp leaves messages of no bits to ecCodes, which returns R and ignores D.
"""

from spec_lib import *


def case(bits):
    messages = []
    for day in (20200101, 20200102, 20200103):
        values = np.full((BOX["Nj"], BOX["Ni"]), 50.0)
        values[0, 0] += bits  # far from the particle
        u = field(BOX, "u", values, dataDate=day, bitsPerValue=8)
        messages += [with_octets(u, 5, 18, b"\0\1"), field(BOX, "v", 0.0, dataDate=day)]
    return lambda: ends_at(trace(file_of(messages), (10, 0)), *east_of(10, 0, 5 * DAY))


judge({"eight bits": case(8)}, {"no bits": case(0)})
