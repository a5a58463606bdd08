"""`cdo monsum` of a daily rate releases 31 times its mass, `yearsum` of a monthly one 12 times, and `monmean` of daily amounts a 31st.

CDO keeps the units, and writes what it did into cell_methods and the bounds. The controls are the files before, and the mean of a rate.
Promise: P486. Right: the true mass, or a refusal, as a sum of a rate for each second gets.
Cause: check_kind_of_total in src/job/flux/meaning.cpp holds "time: sum" only against units that end in seconds, and "time: mean" against none.
"""

from gauge_lib import *

RIGHT = 1e-3 * AREA
DAYS, MONTHS = pd.date_range("2020-01-01", "2020-03-01"), pd.date_range("2020-01-01", periods=13, freq="MS")
daily = save(flux_map([1.0] * 60, {"units": "g m-2 day-1"}, DAYS))
amounts = save(flux_map([1.0] * 60, {"units": "g m-2"}, DAYS))
monthly = save(flux_map(MONTHS[:-1].days_in_month * 1.0, {"units": "g m-2 month-1"}, MONTHS))
judge(
    {
        "daily rates": releases(RIGHT, daily),
        "their monthly means": releases(RIGHT, cdo("monmean", daily)),
        "monthly rates": releases(RIGHT, monthly),
        "monthly sums of amounts": releases(RIGHT, cdo("monsum", amounts)),
    },
    doubtful={
        "monsum of g m-2 day-1": releases(RIGHT, cdo("monsum", daily)),
        "yearsum of g m-2 month-1": releases(RIGHT, cdo("yearsum", monthly)),
        "monmean of g m-2": releases(RIGHT, cdo("monmean", amounts)),
    },
)
