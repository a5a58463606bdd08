"""Typical days are listed as a weekday, Saturday, Sunday and a weekday. A run on the fourth gets Saturday's emissions, in silence.

The weekday's file is dated on a Wednesday, so two days are put in after it, and all later files move. The gap is before the run, and is not seen.
In the control the weekday's file is dated on a Friday.
Promise: P485, and 0.16.0's docs/emissions.md: start and every "give the records your own times". 0.16.0 is right in all cases.
Cause: places_by_dates in src/job/flux/periods.cpp leaves gaps, and periods_within looks for them only within the run.
"""

from gauge_lib import *

RIGHT = 1e-9 * AREA * DAY


def day(date, times):
    return save(flux_map([times * 1e-9] * 24, {"units": "kg m-2 s-1"}, pd.date_range(date, periods=25, freq="h")))


def week(weekdays_date):
    weekday = day(weekdays_date, 1)
    return releases(
        RIGHT, weekday, day("2019-07-06", 0.5), day("2019-07-07", 0.25), weekday, start="2019-12-29", every="1h"
    )


judge({"a weekday dated Friday": week("2019-07-05")}, doubtful={"a weekday dated Wednesday": week("2019-07-03")})
