"""A smooth zonal jet of 480 m/s, some 10 degrees wide, as the thermosphere has them, on a grid of 5 degrees. It is traced if the file's order is
(lat, lon), and refused as an interpolated marker if it is (lon, lat). No key accepts it. 0.11.0 traces both rightly.
values.cpp itself says that the thermosphere's storms reach 1,500 m/s.

Promise: P93. A regression, by the fix of third-04.
Cause: src/dataset/audit/values.cpp, is_peak(): any extreme over 400 m/s is an islet, if weather lies within three values on both sides in memory.
"""

from wind_lib import *

data = box(
    lon=np.arange(0.0, 360, 5),
    lat=np.arange(-85.0, 86, 5),
    u=lambda d: 30 + 450 * np.exp(-(((d.lat - 60) / 7) ** 2)),
    v=0.0,
)


def case(*order):
    return lambda: ends_at(trace(data.transpose("time", *order), (10, 0)), *east_of(10, 0, 30 * DAY))


judge({"lat, lon": case("lat", "lon")}, sound={"lon, lat": case("lon", "lat")})
