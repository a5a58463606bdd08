"""`a = tw.trace(..., out="run.zarr")`, and then another run with the same `out`, as in a loop or a notebook's cell that is run again.
`a` now silently gives the second run's positions, under the first run's job, digest and `tidewright_complete = 1`.
With "run.nc", `a` keeps its values, but only until it is closed.

Promises: P288, P69, P58, P5. An error on reading the replaced store would do.
Cause: python/tidewright/netcdf.py, open_raw(), reads a store's chunks by their paths whenever they are used, and nothing ties them to the
export that was opened.
"""

from user_lib import A_DAY, DEGREE, differs, judge, saved, trace, tw, wind

SLOW, FAST = saved(wind(u=1.0), ".nc"), saved(wind(u=5.0), ".nc")


def first_of_two(out, next_out, closes=False):
    first = trace(tw.rk4, SLOW, lon=[2, 3], lat=0, out=out, **A_DAY)
    if closes:
        first.close()
    trace(tw.rk4, FAST, lon=[2, 3], lat=0, out=next_out, **A_DAY)
    try:
        return differs("the first run's end", first.lon.values[0, -1], 2 + 86400 / DEGREE, 1e-6)
    except tw.TidewrightError:
        return None


judge(
    {
        "two names": lambda: first_of_two("a.zarr", "b.zarr"),
        "one NetCDF file": lambda: first_of_two("run.nc", "run.nc"),
    },
    {
        "one Zarr store": lambda: first_of_two("run.zarr", "run.zarr"),
        "one NetCDF file, closed between": lambda: first_of_two("closed.nc", "closed.nc", closes=True),
    },
)
