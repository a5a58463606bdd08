"""GRIB 2 files for the spec-NN scripts. The judge is that of wind_lib."""

import eccodes
from wind_lib import *

BOX = {
    "Ni": 61,
    "Nj": 41,
    "latitudeOfFirstGridPoint": 20_000_000,
    "latitudeOfLastGridPoint": -20_000_000,
    "longitudeOfFirstGridPoint": 0,
    "longitudeOfLastGridPoint": 60_000_000,
    "iDirectionIncrement": 1_000_000,
    "jDirectionIncrement": 1_000_000,
}


def field(grid, name, values, **keys):
    """One message on 500 hPa, as bytes."""
    handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
    first = {"centre": 7, "dataDate": 20200101, "dataTime": 0, "level": 500}
    for key, value in (
        first | grid | {"shapeOfTheEarth": 6, "numberOfDataPoints": grid["Ni"] * grid["Nj"]} | keys
    ).items():
        eccodes.codes_set(handle, key, value)
    eccodes.codes_set(handle, "parameterCategory", 2)
    eccodes.codes_set(handle, "parameterNumber", {"u": 2, "v": 3}[name])
    eccodes.codes_set_values(handle, np.broadcast_to(values, (grid["Nj"], grid["Ni"])).astype(float).ravel())
    try:
        return eccodes.codes_get_message(handle)
    finally:
        eccodes.codes_release(handle)


def with_octets(message, section, octet, data):
    """Overwrites bytes of a section. Octets count from 1, as in the WMO's manual."""
    at = 16
    while message[at + 4] != section:
        at += int.from_bytes(message[at : at + 4], "big")
    at += octet - 1
    return message[:at] + data + message[at + len(data) :]


def file_of(messages):
    Path(path := new(".grib2")).write_bytes(b"".join(messages))
    return path
