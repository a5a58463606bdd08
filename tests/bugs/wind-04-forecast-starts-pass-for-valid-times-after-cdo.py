"""A series of 24-hour forecasts, as cfgrib and xarray write it, is read rightly. After any CDO command, here `sellonlatbox`, every wind
is used a day early. CDO drops `step` and `valid_time`, and gives the starts the standard_name "time".
The file still says long_name = "initial time of forecast" and GRIB_dataType = "fc". With those two and no standard_name it is refused.

Promises: P92, P93, P318 ("A snapshot is dated by when it is valid").
Cause: src/dataset/cf/times.cpp, is_start() and is_surely_valid_time(): a standard_name ends the inquiry, even in a file of CDO, which
writes "time" on any time axis. says_forecast() is then never asked.
"""

from wind_lib import *

data = box(hours=(0, 24, 48, 72), u=lambda d: 2 * (d.time / 24 + 1), v=0.0)  # 2 m/s more for each day of the valid time
data.time.attrs |= {"standard_name": "forecast_reference_time", "long_name": "initial time of forecast"}
data.coords["step"] = (), 24.0, {"standard_name": "forecast_period", "units": "hours"}
data.coords["valid_time"] = "time", data.time.values + 24, HOURS | {"standard_name": "time"}
for name in "uv":
    data[name].attrs |= {"GRIB_dataType": "fc", "GRIB_stepType": "instant"}
path = save(data)


def case(file):
    return lambda: ends_at(trace(file, (10, 20), time={"start": "2020-01-02T00:00:00Z"}), *east_of(10, 20, 3 * DAY))


judge({"as written": case(path)}, {"after cdo sellonlatbox": case(cdo("sellonlatbox,0,40,0,40", path))})
