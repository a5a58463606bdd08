"""Member 0 is a chunk of zeros, in a store to which members were appended. It is refused as missing.

An ordinary file must be read. As field-24, whose fix did not reach a coordinate of members.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from wind_lib import *


def case(first):
    path = new(".zarr")
    for n in range(3):
        box(u=5.0 + n, v=0.0).expand_dims(number=[first + n]).to_zarr(
            path, **({"append_dim": "number"} if n else {"zarr_format": 2})
        )
    return lambda: ends_at(trace(path, (10, 0)), *east_of(10, 0, 7 * DAY))


judge({"from 1": case(1)}, sound={"from 0": case(0)})
