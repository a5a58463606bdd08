"""A file on 60 model levels, from cfgrib, lacks its coefficients, and the refusal suggests half_levels = "l137.csv". With a table of 137 levels the job is
accepted: the 60 levels are taken for the top 60 of 137, and all the air below gets the lowest one's wind. The file says GRIB_NV = 122, which is 60 levels.

Promises: P103 ("Levels in doubt are refused"), P93.
Cause: src/dataset/cf/hybrid.cpp, Finder::coefficients() uses the job's table without holding its length against GRIB_NV, or the file's own table.
"""

from wind_lib import *

data = model_levels(60)
for name in "uv":
    data[name].attrs["GRIB_NV"] = 122


def case(count):
    return lambda: ends_at(
        trace(data, (10, 20, 5e4), half_levels=table_of(*half_levels(count))), *east_of(10, 20, 15 * DAY)
    )


judge({"a table of 60": case(60)}, {"a table of 137": case(137)})
