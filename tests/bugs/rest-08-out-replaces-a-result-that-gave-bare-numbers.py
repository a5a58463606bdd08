"""`tw.trace(out=)` replaces the earlier result from which its seeds were taken, if they were passed as bare numbers.

Promises: P63, and exports.md: "never one of the job's own inputs".
Cause: numbers do not name their file, and `out=` may replace an earlier export, as when a script is run again (fourth-02).
"""

import contextlib

from user_lib import *

WIND = saved(wind(), ".nc")


def keeps(path, change):
    ends = trace(tw.rk4, WIND, lon=[5.0, 6], lat=[0.0, 1], out=path, **A_DAY).load().isel(obs=-1)
    before = Path(path).read_bytes()
    onward = {"lon": change(ends.lon), "lat": change(ends.lat), "start": "2020-01-02", **A_DAY}
    trace(tw.rk4, WIND, out="other-" + path, **onward)
    with contextlib.suppress(tw.BadInput):
        trace(tw.rk4, WIND, out=path, **onward)
    return None if Path(path).read_bytes() == before else "the earlier result was overwritten"


judge(
    {"its arrays": lambda: keeps("a.nc", lambda array: array)},
    {"their values": lambda: keeps("b.nc", lambda array: array.values)},
)
