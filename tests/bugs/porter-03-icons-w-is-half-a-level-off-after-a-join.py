"""ICON's u, v, w, z_mc and topography_c lie in a file each, and each file calls its levels `height`, as CDI names a file's first axis.
By their paths they are traced rightly. `xr.open_mfdataset` or `xr.merge` joins the 12 full levels and the 13 half levels into one axis,
and pads u, v and z_mc with a level of NaN. w is then taken to lie on the full levels, and a particle ends 660 m too high.

Promises: P93, P187, P103 ("Levels in doubt are refused").
Cause: src/dataset/heights.cpp. is_on_faces() takes a shared dimension for proof that w was moved to the middles, and put_upright() accepts
a level on which the heights are missing everywhere, and w is not.
"""

from client_lib import *
from reader_lib import END_Z, START, icon

whole = icon()
files = [save(whole[[name]]) for name in ("u", "v", "z_mc", "topography_c")]
apart, alike = [*files, save(whole[["w"]])], [*files, save(whole[["w"]].rename(height_2="height"))]


def joined(paths):
    """As xr.open_mfdataset does by default, which needs dask."""
    return xr.merge(map(xr.load_dataset, paths), join="outer")


def case(field):
    return lambda: ends_at_z(in_python(field, seeds=[START]), END_Z)


judge(
    {"by their paths": case(alike), "joined, with two names for the levels": case(joined(apart))},
    {"joined": case(joined(alike)), "joined and saved": case(save(joined(alike)))},
)
