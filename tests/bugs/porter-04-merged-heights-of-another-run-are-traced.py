"""ICON's winds come with their `z_mc`, and the file of constants is of a run with another top. By their paths the two are refused. Merged
by xarray, as a Dataset must be, or by `cdo merge`, they are traced on the wrong heights, though `z_mc` is there to contradict them.

Promises: P93, P103; wind-files.md, Cross-checks: "Heights belong to the wind" is contradicted by `z_mc`.
Cause: check_full_levels() (src/dataset/audit/audit.cpp) returns at once if the half levels are in the wind's own file.
"""

from client_lib import *
from reader_lib import END_Z, START, icon

winds, own, other = icon().drop_vars("z_ifc"), icon()[["z_ifc"]], icon(top=20000.0)[["z_ifc"]]


def case(field):
    return lambda: ends_at_z(in_python(field, seeds=[START]), END_Z)


judge(
    {"its own heights, merged": case(xr.merge([winds, own]))},
    {
        "by their paths": case([save(winds), save(other)]),
        "xr.merge": case(xr.merge([winds, other])),
        "cdo merge": case(cdo("merge", save(winds), save(other))),
    },
)
