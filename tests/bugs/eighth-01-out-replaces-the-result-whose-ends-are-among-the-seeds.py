"""`tw.trace(out=)` replaces the earlier result whose ends are among its seeds, which 0.12.0 refused to do.

Five particles go on from their exact ends, between a thousand new ones. Or all go on from their own longitudes, half a degree further
north. The seeds are xarray's arrays, which have lost their file's name. In the control the seeds are the ends alone.

Promises: P63, and exports.md: "never one of the job's own inputs", and "no export whose trajectories lead to its seeds".
Cause: the fix of rest-08 removed _has_ends_of (python/tidewright/inputs.py), which compared every longitude. Search
(src/export/unnamed_inputs.cpp) sees only 64 seeds, and needs both coordinates.
"""

import contextlib

from user_lib import *

WIND = saved(wind(), ".nc")
RANDOM = np.random.default_rng(1)


def fresh(count):
    ranges = {"lon": (2, 8), "lat": (-3, 3)}
    return xr.Dataset({name: ("trajectory", RANDOM.uniform(*ends, count)) for name, ends in ranges.items()})


def keeps(path, count, change):
    seeds = fresh(count)
    last = trace(tw.rk4, WIND, lon=seeds.lon, lat=seeds.lat, out=path, **A_DAY).load().isel(obs=-1)
    before = Path(path).read_bytes()
    seeds = change(xr.Dataset({name: ("trajectory", last[name].values) for name in ("lon", "lat")}))
    onward = {"lon": seeds.lon, "lat": seeds.lat, "start": "2020-01-02", **A_DAY}
    trace(tw.rk4, WIND, out="other-" + path, **onward)
    with contextlib.suppress(tw.BadInput):
        trace(tw.rk4, WIND, out=path, **onward)
    return None if Path(path).read_bytes() == before else "the earlier result was overwritten"


def among_new_ones(ends):
    return xr.concat([fresh(500), ends, fresh(500)], "trajectory")


judge(
    {"its ends": lambda: keeps("a.nc", 5, lambda ends: ends)},
    {
        "its ends among new seeds": lambda: keeps("b.nc", 5, among_new_ones),
        "its ends, further north": lambda: keeps("c.nc", 1000, lambda ends: ends.assign(lat=ends.lat + 0.5)),
    },
)
