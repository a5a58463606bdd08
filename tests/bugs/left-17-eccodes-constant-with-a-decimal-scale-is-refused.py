"""A constant wind that ecCodes wrote with `decimalPrecision` is refused, though 0.11.0 read it rightly. The control has no such key.

Promise: P91.
Cause: ecCodes' 50 m/s has the bytes of the WMO's 5 m/s, so src/dataset/grib refuses both (client-04).
"""

from spec_lib import *

import eccodes


def case(**keys):
    messages = []
    for day in (20200101, 20200102, 20200103):
        u = eccodes.codes_new_from_message(field(BOX, "u", 5.0, dataDate=day))
        for key, value in keys.items():
            eccodes.codes_set(u, key, value)
        eccodes.codes_set_values(u, np.full(BOX["Nj"] * BOX["Ni"], 5.0))
        messages += [eccodes.codes_get_message(u), field(BOX, "v", 0.0, dataDate=day)]
    return lambda: ends_at(trace(file_of(messages), (10, 0)), *east_of(10, 0, 5 * DAY))


judge({"no decimal scale": case()}, sound={"decimalPrecision": case(decimalPrecision=1)})
