"""NEMO's gdept_0 shows that the levels follow the sea floor, and the file is refused by its path. The same file as a Dataset is traced on the levels' labels.

Promises: P93, P292.
Cause: python/tidewright/field_file.py, write_field() hands over only the header of a large variable unless _may_place_levels(), which knows
neither gdept_0 nor gdept, though is_rival_of() in src/dataset/audit/audit.cpp does. The audit then reads only fill values.
"""

from client_lib import *


def case(share, opened):
    data = box(
        levels=("depth", [5.0, 50, 100], {"units": "m", "positive": "down"}), u=lambda d: d.depth * share / 40, v=0.0
    )
    data["gdept_0"] = data.u.dims, (data.u * 0 + data.depth * share).values, {"units": "m"}
    return lambda: ends_at(in_python(opened(save(data)), lon=10, lat=0, z=40), *east_of(10, 0, DAY))


judge(
    {"flat levels": case(1, xr.open_dataset)}, {"by path": case(0.4, str), "as a Dataset": case(0.4, xr.open_dataset)}
)
