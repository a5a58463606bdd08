"""client-02 remains if the ground is in a file of its own, as CMIP's, CORDEX's and ICON's are, though the job lists that file and even
reads `orog` from it. So it does if the ground is called HGT or topography_c, which levels.md knows as grounds.
Air that keeps 500 m above a slope ends at 1,364 m.

Promises: P93, P103.
Cause: src/dataset/audit/audit.cpp, check_slopes() looks only in the wind's own file and the mesh, and has its own list of names.
"""

from wind_lib import *


def case(slope, name="orog", apart=False, **field):
    levels = (
        "height",
        [10.0, 500, 1000, 2000, 4000],
        {"units": "m", "standard_name": "height", "long_name": "height above ground", "positive": "up"},
    )
    data = box(levels=levels, lon=np.arange(9.0, 20), u=10.0, v=0.0, w=10 * slope)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    ground = np.broadcast_to((data.lon.values - 9) * DEGREE * slope, (data.lat.size, data.lon.size))
    data[name] = (
        ("lat", "lon"),
        ground,
        {"units": "m"} | ({"standard_name": "surface_altitude"} if name == "orog" else {}),
    )
    files = [data.drop_vars(name), data[[name]]] if apart else data
    return lambda: ends_at_z(trace(files, (10, 0, 500), **field), 500, within=5)


judge(
    {"level ground, apart": case(0.0, apart=True, scalars=["orog"])},
    {
        "in the wind's file": case(1e-3),
        "in a file of its own": case(1e-3, apart=True, scalars=["orog"]),
        "in a file that is only listed": case(1e-3, apart=True),
        "HGT": case(1e-3, "HGT"),
        "topography_c": case(1e-3, "topography_c"),
    },
)
