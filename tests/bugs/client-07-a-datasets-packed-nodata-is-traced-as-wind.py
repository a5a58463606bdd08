"""A packed wind marks its gaps with an attribute such as `nodata` or `fill_value`. Given by its path, a particle ends there as missing_data.
Given as xarray.open_dataset(path), unchanged, the marks are traced as a wind of -20 m/s, and it ends as reached_end.

Promises: P292, P321, P91.
Cause: python/tidewright/headers.py, packing_of() passes on only FILLS, PACKING and LIMITS, so fills.py never learns of the other spellings that
names_of_marks() in src/dataset/cf/packing.cpp heeds. The attribute is written beside unpacked values, where it matches nothing.
"""

from client_lib import *


def case(attribute, opened):
    data = box()
    u = np.full(data.u.shape, 5000, "i2")
    u[:, :, 13:15] = -9999
    data["u"] = data.u.dims, u, SPEED | {"scale_factor": 0.002, attribute: np.int16(-9999)}

    def run():
        last = in_python(opened(save(data)), lon=10, lat=0).iloc[-1]
        return None if last.status == "missing_data" else f"ends as {last.status} at {last.x:.2f}, within the gap"

    return run


judge(
    {
        "nodata, by path": case("nodata", str),
        "fill_value, by path": case("fill_value", str),
        "missing_value": case("missing_value", xr.open_dataset),
    },
    {name: case(name, xr.open_dataset) for name in ("nodata", "fill_value")},
)
