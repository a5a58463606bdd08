"""WRF's lowest four layers were cut away, and HGT is not in the file. The lowest half level, at 2,000 m, is taken for the ground, and a sinking particle
is held there. docs/on-trust.md says that this cannot be noticed, but ZNW, which is read anyway, begins at 0.6 and not at 1.

Promises: P103, P187, P93.
Cause: src/dataset/heights.cpp, stack_levels() makes the lowest half level the ground. cf/stagger.cpp, have_the_same_layers() compares ZNW only with ZNU.
"""

from wind_lib import *

data = wrf().drop_vars("HGT")
data.W[:] = -0.01


def case(first):
    def run():
        records = trace(data.isel(bottom_top=slice(first, None), bottom_top_stag=slice(first, None)), (-124, 45, 2500))
        return None if first and records.status.iloc[-1] != "reached_end" else ends_at_z(records, 2500 - 0.01 * DAY)

    return run


judge({"all layers": case(0)}, {"four cut away": case(4)})
