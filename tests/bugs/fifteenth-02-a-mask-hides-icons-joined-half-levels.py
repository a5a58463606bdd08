"""xarray joins ICON's half levels with the full ones of the same name. That is refused, but not if a corner of the region is masked.
w is then half a level off, and a parcel ends 108 m too high after an hour.

Promises: P93, P187.
Cause: src/dataset/heights.cpp, check_for_padding(), gives up at the first of its five columns that has no heights at all.
"""

from wind_lib import *

data = box((0, 1, 2), lon=np.arange(9, 14, 0.1), lat=np.arange(44, 47, 0.1)).drop_vars(["u", "v"])
data.attrs["title"] = "ICON simulation"
faces = np.linspace(6000, 0, 13)[:, None, None] + np.zeros((data.sizes["lat"], data.sizes["lon"]))
middles = (faces[1:] + faces[:-1]) / 2
for name, count in ("height", 12), ("height_2", 13):
    said = {"standard_name": "height", "long_name": "generalized_height", "axis": "Z"}
    data.coords[name] = name, np.arange(1.0, count + 1), said
for name, values, levels in (
    ("u", middles / 200, "height"),
    ("v", 0 * middles, "height"),
    ("w", faces / 1e4, "height_2"),
):
    data[name] = ("time", levels, "lat", "lon"), np.float32([values] * 3), SPEED
data["z_mc"] = ("height", "lat", "lon"), middles, {"units": "m"}
data["topography_c"] = ("lat", "lon"), faces[-1], {"units": "m"}
masked = data.where(data.lon + data.lat < 58.5)


def joined(data):
    parts = [data.drop_dims("height_2"), data[["w"]].rename(height_2="height")]
    return xr.merge(parts, join="outer", combine_attrs="override")


def case(wind):
    return lambda: ends_at_z(trace(wind, (10, 45, 1500), {"runtime": "1h", "step": "1min"}), 1500 * np.exp(0.36))


judge(
    {"whole": case(data), "masked": case(masked)},
    {"joined": case(joined(data)), "masked and joined": case(joined(masked))},
)
