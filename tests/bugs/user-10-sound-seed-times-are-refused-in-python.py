"""docs/python.md: "The default start is the first seed's time". Sound seeds are refused, and the user is told to change or remove one.
- Back trajectories to an `end`, the documented way to go backward, start at the earliest arrival and not the latest.
- Times that are text, as `pd.read_csv` leaves them, are ordered as text: 9:00 comes after 12:00.
- Times such as 02.01.2020, which seed files may have, give "start: must be a date", though no start was given.

Promises: P70, P52.
Cause: python/tidewright/tracing.py, trace(), takes min() or max() of the unparsed column, and goes backward only for a negative step or runtime.
"""

from user_lib import *

DAYS = ["2020-01-04T00:00", "2020-01-05T00:00"]
HOURS = ["2020-01-02T09:00", "2020-01-02T12:00"]


def leaves(times, wanted, **run):
    return differs(
        "the releases", releases_of(trace(tw.rk4, wind(), lon=9, lat=0, time=times, step="1h", **run)), wanted
    )


CASES = {
    "backward to an end": (pd.to_datetime(DAYS), DAYS, {"end": "2020-01-01"}, DAYS[1]),
    "9:00 and 12:00": (["2020-01-02 9:00", "2020-01-02 12:00"], HOURS, {"runtime": "1d"}, HOURS[0]),
    "04.01.2020": (["04.01.2020", "05.01.2020"], DAYS, {"runtime": "2d"}, DAYS[0]),
}
judge(
    {
        f"{name}, with a start": functools.partial(leaves, *case[:2], **case[2], start=case[3])
        for name, case in CASES.items()
    },
    {name: functools.partial(leaves, *case[:2], **case[2]) for name, case in CASES.items()},
    may_refuse=False,
)
