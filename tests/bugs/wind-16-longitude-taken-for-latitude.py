"""The dimensions are (time, xlon, xlat), as MATLAB and Fortran users often write them. Their coordinates have the units "degrees", and the long_names
"longitude" and "latitude". They are silently swapped. docs/on-trust.md calls such dimensions unmarked, but name and long_name both say which is which.
The same happens if `lon` and `lat` have each other's units, which is a conflict.

Promises: P92, P93.
Cause: src/dataset/cf/roles.cpp, Variable::role_of() takes the first sign that it meets, and never a long_name. assign_left_over() then goes by place.
"""

from wind_lib import *


def field(lon, lat):
    data = box(u=lambda d: d.lat / 2, v=0.0)
    data.lon.attrs, data.lat.attrs = {"units": lon, "long_name": "longitude"}, {"units": lat, "long_name": "latitude"}
    return data


def case(data):
    return lambda: ends_at(trace(data, (10, 20)), *east_of(10, 20, 10 * DAY))


plain = field("degrees", "degrees").rename(lon="xlon", lat="xlat")
judge(
    {"y before x": case(plain)},
    {
        "x before y": case(plain.transpose("time", "xlon", "xlat")),
        "each other's units": case(field("degrees_north", "degrees_east")),
    },
)
