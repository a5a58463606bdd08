"""A wind with `nodata` or `fill_value` = -9999.0 is packed by xarray, which keeps that attribute and adds its own _FillValue. No value is missing,
but particles end as missing_data wherever a true wind is stored as the code -9999. 0.11.0 traced them rightly, and xarray and netCDF4 mask nothing.

Promise: P93.
Cause: src/dataset/cf/packing.cpp, names_of_marks() and read_missing(), take the other spellings for packed codes, whatever their type.
"""

from wind_lib import box, judge, np, save, trace, xr


def ends(**said):
    data = box(u=lambda data: -10 + 0.3 * np.sin(data.lon / 7) * np.cos(data.lat / 9), v=0.0)
    for name in "uv":
        data[name].attrs.update(said)
        data[name].encoding = {"dtype": "i2", "scale_factor": 0.001, "_FillValue": -32767}
    path = save(data)
    assert xr.load_dataset(path).u.notnull().all()
    status = (
        trace(path, "x,y\n" + "".join(f"{x},{y}\n" for x in range(20, 60, 2) for y in range(0, 40, 2)))
        .groupby("trajectory")
        .status.last()
    )
    lost = (status != "reached_end").sum()
    return f"{lost} of {len(status)} particles end as missing_data" if lost else None


judge(
    {"no such attribute": ends}, {name: lambda name=name: ends(**{name: -9999.0}) for name in ("nodata", "fill_value")}
)
