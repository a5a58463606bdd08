"""A user turns WRF's U10 and V10 to east and north and saves them under their own names, described as "earth rotated" (as wrf-python does)
or as "eastward wind". They are silently turned a second time, here by 17°.

Promises: P93, P104, P320. (docs/wind-files.md: if metadata and producer conflict, the job is refused.)
Cause: src/dataset/cf/direction.cpp, of_horizontal(): only a standard_name can contradict a producer's convention.
A vertical wind's long_name, description and comment are all heard, and a horizontal wind's never.
"""

from wind_lib import *


def turned(attribute, *texts):
    data = wrf()
    for name, speed, text in zip(("U10", "V10"), (3, 0), texts):
        data[name][:] = speed
        del data[name].attrs["description"]
        data[name].attrs[attribute] = text
    return data


def case(data, **keys):
    return lambda: ends_at(trace(data, (-124, 45), wind=["U10", "V10"], **keys), *east_of(-124, 45, 3 * DAY))


rotated = turned("description", "10m earth rotated u,v", "10m earth rotated u,v")
judge(
    {"WRF's own": case(wrf()), "turned, with wind_along": case(rotated, wind_along="east and north")},
    {"earth rotated": case(rotated), "eastward wind": case(turned("long_name", "eastward wind", "northward wind"))},
)
