"""A maximum over time, and ECMWF's ensemble spread, are refused in GRIB. As cfgrib gives them they are traced as wind, though its
attributes say what they are. The attributes here are those that cfgrib 0.9.15 gave with ecCodes 2.51.

Promise: P93.
Cause: only the reader of GRIB asks statistic_of (src/dataset/grib/statistic.cpp). Nothing reads GRIB_stepType or GRIB_dataType.
"""

from wind_lib import *


def case(prefix="", step="instant", kind="fc"):
    data = box(**{prefix + "u": 5.0, prefix + "v": 0.0})
    for name, meaning in zip(data.data_vars, ("eastward_wind", "northward_wind")):
        data[name].attrs |= {"standard_name": meaning, "GRIB_shortName": name}
        data[name].attrs |= {"GRIB_stepType": step, "GRIB_dataType": kind}
    return lambda: ends_at(trace(data, (10, 0)), *east_of(10, 0, 5 * DAY))


def refused(statistic):
    return lambda: statistic() or "is traced as wind"


judge(
    {"the wind": case(), "its mean over time": case("avg_", step="avg"), "the members' mean": case(kind="em")},
    {"a maximum": refused(case("max_", step="max")), "a spread": refused(case(kind="es"))},
)
