"""client-02 remains, with the ground among the job's files: air that keeps 500 m above a slope ends at 1,364 m.

- GRIB: a surface geopotential beside that of pressure levels, as ERA5 has; or the model's terrain height.
- NetCDF: cfgrib's `z` at the surface, THREDDS's Geopotential_height_surface, WPS's HGT_M, or a long_name of "orography".

Promises: P93, P103. on-trust.md excepts it only "if none of the job's files has the ground".
Cause: src/dataset/audit/audit.cpp, name_as_ground() goes by a short list of names. And in src/dataset/grib/grib.cpp,
add_parameter() lists only the pressure levels of a parameter that has them.
"""

import eccodes
from wind_lib import *

LEVELS = [10, 500, 1000, 2000, 4000]
SLOPE = np.broadcast_to(np.arange(61) * DEGREE * 1e-3, (71, 61))


def keeps_its_height(files, **field):
    return lambda: ends_at_z(trace(files, (10, 0, 500), **field), 500, within=5)


def in_grib(category, number, ground=SLOPE, rise=0.01, beside=(), **keys):
    speeds = {"u": 10, "v": 0, "wz": rise}.items()
    winds = [(message(name, 103, z, hour), speed) for hour in (0, 24) for z in LEVELS for name, speed in speeds]
    keys = message("h", 1, 0, 0) | {"parameterCategory": category, "parameterNumber": number} | keys
    handle = eccodes.codes_new_from_message(Path(grib([(keys, 0)])).read_bytes())
    eccodes.codes_set_values(handle, ground.flatten())
    with open(path := grib([*winds, *beside]), "ab") as file:
        eccodes.codes_write(handle, file)
    return keeps_its_height(path, wind=["u", "v", "wz"])


def in_netcdf(name, ground=SLOPE, rise=0.01, **said):
    data = box(levels=("height", LEVELS, {"units": "m", "standard_name": "height"}), u=10.0, v=0.0, w=rise)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    data[name] = ("lat", "lon"), ground, {"units": "m"} | said
    return keeps_its_height(data)


aloft = [(message("h", 100, pascals, 0) | {"parameterNumber": 4}, 5e4) for pascals in (50_000, 60_000)]
judge(
    {"level, in GRIB": in_grib(3, 5, 0 * SLOPE, 0), "level, in NetCDF": in_netcdf("orog", 0 * SLOPE, 0.0)},
    {
        "GRIB's orog": in_grib(3, 5),
        "GRIB's z": in_grib(3, 4, 9.80665 * SLOPE),
        "GRIB's z, also aloft": in_grib(3, 4, 9.80665 * SLOPE, beside=aloft),
        "ICON's HSURF": in_grib(3, 6, centre=78, typeOfSecondFixedSurface=101),
        "GRIB's terrain height": in_grib(0, 7, discipline=2),
        "orog": in_netcdf("orog"),
        "cfgrib's z": in_netcdf(
            "z", 9.80665 * SLOPE, standard_name="geopotential", units="m**2 s**-2", GRIB_typeOfLevel="surface"
        ),
        "Geopotential_height_surface": in_netcdf("Geopotential_height_surface", units="gpm"),
        "HGT_M": in_netcdf("HGT_M"),
        "a long_name": in_netcdf("ZS", long_name="orography"),
    },
)
