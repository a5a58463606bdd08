"""A sea's file has `z` from 0 to 1000 m, and a bare upward `w`. z is taken for a height, so rising water sinks.
docs/on-trust.md says that this cannot be noticed, and docs/levels.md that z is taken so only if "the wind is no sea current".
These files say that it is one: by the currents' long_name, by a salinity on the same levels, or by the long_name of z itself.

Promises: P93, P320.
Cause: src/dataset/cf/levels.cpp, find_direction(): `is_of_sea` hears only the wind's own standard_name, and the word "depth".
"""

from wind_lib import *


def case(change):
    data = box(levels=("z", [0.0, 100, 1000], {"units": "m"}), u=1.0, v=0.0, w=1e-3)
    change(data)
    return lambda: ends_at_z(trace(data, (10, 20, 500)), 500 - 1e-3 * DAY)


def long_names(data):
    for name, way in zip("uvw", ("eastward", "northward", "vertical")):
        data[name].attrs["long_name"] = f"{way} sea water velocity"


def salinity(data):
    data["salt"] = data.u.dims, np.full(data.u.shape, 35.0), {"standard_name": "sea_water_salinity", "units": "1e-3"}


judge(
    {"CF's attributes": case(lambda data: (data.z.attrs.update(positive="down"), data.w.attrs.update(positive="up")))},
    {
        "sea water velocity": case(long_names),
        "salinity": case(salinity),
        "below the sea surface": case(lambda data: data.z.attrs.update(long_name="distance below the sea surface")),
    },
)
