"""The time axis has calendar_type = "NOLEAP", GFDL's attribute, and no `calendar`. It is counted in the standard calendar,
so 70 years from its origin every snapshot is dated 17 days early.

Promises: P92, P93.
Cause: src/dataset/cf/times.cpp, read_dates() takes the lack of `calendar` for "standard", whatever else names a calendar.
"""

from wind_lib import *


def case(attribute):
    data = box(hours=range(40), u=lambda d: d.time, v=0.0)  # 1 m/s more each day
    data["time"] = (
        "time",
        365.0 * 70 + np.arange(40),
        {"units": "days since 1950-01-01 00:00:00", "cartesian_axis": "T", attribute: "NOLEAP"},
    )
    return lambda: ends_at(trace(data, (10, 20), time={"start": "2020-01-01T00:00:00Z"}), *east_of(10, 20, 0.5 * DAY))


judge({"calendar": case("calendar")}, {"calendar_type": case("calendar_type")})
