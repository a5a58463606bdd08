"""MITgcm output, as xmitgcm and ECCO give it, is cut with one more face than centres, but at the wrong end: i from 5, and i_g from 4.
v is then traced one column west of where it is. docs/on-trust.md excuses this only "without coordinates".
Here `i`, `i_g` with its c_grid_axis_shift, and `XC` against `XG` all show it.

Promises: P93, P104.
Cause: src/dataset/mesh/describe.cpp, check_same_cut() allows 1.6 cells, and any distance if an index begins at 0.
src/dataset/mesh/agreement.cpp, check_labels() falls back on ROMS's lon_rho, and never on XC.
"""

from wind_lib import *

(xc, yc), (xg, yg) = sheet(), sheet(-0.5, -0.5)
axes = {
    "time": ("time", [0.0, 24, 48], HOURS),
    "XC": (("j", "i"), xc, EAST),
    "YC": (("j", "i"), yc, NORTH),
    "XG": (("j_g", "i_g"), xg, EAST),
    "YG": (("j_g", "i_g"), yg, NORTH),
}
for name, count, axis in (("i", 40, "X"), ("j", 30, "Y")):
    axes[name] = name, np.arange(count), {"axis": axis}
    axes[name + "_g"] = name + "_g", np.arange(count), {"axis": axis, "c_grid_axis_shift": -0.5}
still = np.zeros((3, 30, 40))
data = xr.Dataset(
    {
        "UVEL": (("time", "j", "i_g"), still, SPEED),
        "VVEL": (("time", "j_g", "i"), still + 0.5 * (np.arange(40) == 10), SPEED),
    },
    axes,
)


def case(first_face):
    return lambda: ends_at(
        trace(data.isel(i=slice(5, 25), i_g=slice(first_face, first_face + 21)), (11, 1.5)),
        11,
        1.5 + 0.5 * DAY / DEGREE,
    )


judge({"cut together": case(5)}, {"faces from 4": case(4), "faces from 0": case(0)})
