"""A GRIB 2 message may be dated by when it is valid: significanceOfReferenceTime = 2, "verifying time of forecast" (WMO code table 1.2).

Its forecast time is added all the same, so each of these 24-hour forecasts is used a day late. ecCodes 2.51 and wgrib2 date them rightly.

Promises: P318, P92, P93.
Cause: src/dataset/grib/scan.cpp, Scanner::take_field(), and eccodes_tasks.cpp, step_of(): octet 12 of section 1 is never read.
"""

from spec_lib import *


def case(significance, first_day):
    """The wind is 2 m/s on 2 January, and 2 m/s more each day."""
    file = file_of(
        field(
            BOX,
            name,
            speed * (n + 1),
            significanceOfReferenceTime=significance,
            dataDate=20200100 + first_day + n,
            forecastTime=24,
        )
        for n in range(4)
        for name, speed in (("u", 2), ("v", 0))
    )
    return lambda: ends_at(trace(file, (10, 0), time={"start": "2020-01-03T00:00:00Z"}), *east_of(10, 0, 5 * DAY))


judge({"dated by its start": case(1, 1)}, {"dated by when it is valid": case(2, 2)})
