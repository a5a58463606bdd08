"""ICON's u, v, w and z_mc are cut by `cdo sellevel,4/12`, which begins the full and the half levels at the same index and skips none, as
docs/on-trust.md advises. Without `height_bnds`, which xarray's ds[["u", "v", "w", "z_mc"]] drops, CDO merges the two axes. w, which ICON
has on half levels, is then taken to lie on the full ones, half a layer lower. The same cut with z_ifc, or with the bounds, is refused.

Promises: P93, P187, P103 ("Levels in doubt are refused").
Cause: src/dataset/heights.cpp, is_on_faces(), takes a shared dimension for proof that w was moved to the middles, also in a file whose
`history` says that CDO selected its levels.
"""

from reader_lib import END_Z, START, icon
from wind_lib import cdo, ends_at_z, judge, save, trace

WHOLE = save(icon()[["u", "v", "w", "z_mc"]])


def rises(file):
    return ends_at_z(trace(file, START), END_Z)


judge(
    {
        "the whole": lambda: rises(WHOLE),
        "a cut that keeps the last half level": lambda: rises(cdo("sellevel,4/13", WHOLE)),
    },
    {
        "sellevel,4/12": lambda: rises(cdo("sellevel,4/12", WHOLE)),
        "sellevidx,1/11": lambda: rises(cdo("sellevidx,1/11", WHOLE)),
    },
)
