"""Sound tables of seeds, which 0.11.0 traces rightly, are refused. An amount of `emission` is "named like the time". A
`season` of W or an `element` of S is a hemisphere, and `settling_time` beside dates is their time of day, even when the job
names every column. pandas copies a frame's attrs to each column, so its "units" are taken for those of lon or z.

Promises: P291, P303, and docs/job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".
Cause: src/job/headings.cpp, names_a_time() and seconds_divided(); src/job/unused_columns.cpp, note_hemisphere() and finish();
python/tidewright/seeds.py, attributes_of(). A regression.
"""

from user_lib import *

SEA = saved(wind([0, 10, 50], {"units": "m", "positive": "down"}), ".nc")
NAMED = {"x": "lon", "y": "lat", "z": "z", "time": "time"}


def table(heading, value, **keys):
    result = traced(SEA, particles={"file": saved(f"lon,lat,z,{heading}\n5,1,5,{value}\n", ".csv"), **keys})
    return differs("the start", [result.lon.values[0, 0], result.lat.values[0, 0]], [5, 1])


def frame(**attributes):
    seeds = pd.DataFrame({"lon": [5.0], "lat": [1.0], "z": [5.0], "load": [3.0]})
    seeds.attrs.update(attributes)
    return differs("z", float(trace(tw.rk4, SEA, seeds, **A_DAY).z[0, 0]), 5.0)


CASES = {name: functools.partial(table, name, 1) for name in ("emission", "co2_t_yr", "tonnes/year", "valid")}
CASES |= {
    name: functools.partial(table, f"time,{name}", f"2020-01-01,{value}", columns=NAMED)
    for name, value in (("season", "W"), ("element", "S"), ("settling_time", 3.5))
}
CASES["a frame's units by column"] = lambda: frame(units={"lon": "degrees_east", "lat": "degrees_north", "z": "m"})
CASES["a frame's own units"] = lambda: frame(units="kg")
judge({"another heading": lambda: table("load", 1), "a bare frame": frame}, CASES, may_refuse=False)
