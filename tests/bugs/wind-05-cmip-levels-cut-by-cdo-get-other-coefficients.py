"""A CMIP file on hybrid levels is cut to some of them with `cdo sellevidx`. CDO 2.1 keeps the chosen labels and winds, but the *first*
rows of `ap` and `b`. The labels, which are ap / p0 + b, then plainly contradict the coefficients: the level labelled 0.97 is put at 423 hPa.
The job is accepted, and particles get the winds of other levels. With labels in hPa the same contradiction is refused.

Promises: P103 ("Levels in doubt are refused"), P93.
Cause: src/dataset/cf/hybrid.cpp, Finder::check(): labels are held against the coefficients only if they have units of pressure.
"""

from wind_lib import *

whole = cmip()


def case(file):
    return lambda: ends_at(trace(file, (10, 20, 5e4)), *east_of(10, 20, 15 * DAY))


cut = cdo("sellevidx,11/30", save(whole))
if np.allclose(xr.load_dataset(cut).b, whole.b[10:]):
    no_verdict("this CDO keeps the right coefficients")
judge(
    {"cdo copy": case(cdo("copy", save(whole))), "cut by xarray": case(whole.isel(lev=slice(10, None)))},
    {"cut by cdo": case(cut)},
)
