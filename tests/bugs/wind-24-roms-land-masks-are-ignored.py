"""Packed ROMS files have no fill value on land, and what is there unpacks to a current; the code says so itself, and applies `mask_rho` to u and v.
But it does not for u_eastward and v_northward in the same file, nor does it use `mask_u` and `mask_v` if only those were kept. Particles cross the land.

Promises: P93, P104, P326.
Cause: src/dataset/mesh/describe.cpp, MeshFinder::run() applies a mask only if the staggering is ROMS's, and only `mask_rho`.
"""

from wind_lib import *

data = roms()
for point in ("rho", "u", "v", "psi"):
    data["mask_" + point] = data["mask_" + point].where(data["lon_" + point] < 11.14, 0)
for name, speed in (("u_eastward", 0.5), ("v_northward", 0)):
    data[name] = ("ocean_time", "eta_rho", "xi_rho"), np.full((3, 30, 40), speed, "f4"), SPEED


def case(data, *wind):
    def run():
        last = trace(data, (11, 1.5), wind=list(wind), land="still").iloc[-1]
        return None if last.x <= 11.2 else f"ends ({last.status}) at {last.x:.2f} east, and the coast is at 11.15"

    return run


judge(
    {"u, v and mask_rho": case(data, "u", "v")},
    {
        "u_eastward and mask_rho": case(data, "u_eastward", "v_northward"),
        "u, v, mask_u and mask_v": case(data.drop_vars("mask_rho"), "u", "v"),
    },
)
