"""A list of stations gives Santiago as 33.9,S,70.6,W. The particle starts in Pakistan. A column `timezone` beside `time` is ignored too, and the
time 2020-01-01_12-10, as in the name of a file, is 22:00.

Promises: P303 ("Anything ambiguous ... is refused"), P85. docs/job-file.md does say that other columns are ignored.
Cause: src/job/seed_columns.cpp, choose_columns() and UnusedTimes, look at unused columns only for times, and only if no column gives any.
src/field/calendar.cpp, parse_date(), takes a zone after a bare hour.
"""

from wind_lib import box, judge, np, pd, save, trace

GLOBE = save(box(lon=np.arange(-180.0, 180, 5), lat=np.arange(-80.0, 81, 5)))


def starts(seeds, wanted):
    first = trace(GLOBE, seeds).iloc[0]
    got = f"{first.x:g} {first.y:g} {pd.Timestamp(first.time, unit='s'):%H:%M}"
    return None if got == wanted else f"starts at {got}, not {wanted}"


judge(
    {
        "signs": lambda: starts("lat,lon\n-33.9,-70.6\n", "-70.6 -33.9 00:00"),
        "a zone in the time": lambda: starts("lon,lat,time\n5,5,2020-01-01 12:00+09:00\n", "5 5 03:00"),
    },
    {
        "hemispheres": lambda: starts("lat,NS,lon,EW\n33.9,S,70.6,W\n51.5,N,7.0,E\n", "-70.6 -33.9 00:00"),
        "a column of offsets": lambda: starts("lon,lat,time,timezone\n5,5,2020-01-01 12:00,+09:00\n", "5 5 03:00"),
        "a column of zones": lambda: starts("lon,lat,time,tz\n5,5,2020-01-01 12:00,Asia/Tokyo\n", "5 5 03:00"),
        "minutes after a dash": lambda: starts("lon,lat,time\n5,5,2020-01-01_12-10\n", "5 5 12:10"),
    },
)
