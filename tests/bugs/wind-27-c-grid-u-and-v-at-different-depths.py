"""One level is selected from NEMO's U file and another from its V file, as `isel(depthu=0)` and `isel(depthv=2)` do. Each file says its depth in a scalar coordinate:
5 m and 500 m. They are traced together. On an A-grid, or if the dimension of length 1 is kept, that is refused.

Promises: P93, P317. (docs/levels.md: "u and v must have the same levels".)
Cause: src/dataset/mesh/describe.cpp, place_on_faces() compares only axes, and not `lone_level` as cf/grid.cpp, check_same_grid() does.
"""

from wind_lib import *

u, v, mesh = nemo([5.0, 50, 500])
v = v.copy(deep=True)
v["vo"] = v.vo.where(v.depthv < 100, 0.3)


def case(level):
    return lambda: ends_at(
        trace([u.isel(depthu=0), v.isel(depthv=level)], (11, 1.5), mesh=save(mesh)), *east_of(11, 1.5, 0.5 * DAY)
    )


judge({"both at 5 m": case(0)}, {"v at 500 m": case(2)})
