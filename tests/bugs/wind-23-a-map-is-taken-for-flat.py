"""Eastward and northward winds lie on projection_x_coordinate and projection_y_coordinate. The projection is in the file, but as its attribute `proj4`,
or as the crs_wkt of a `spatial_ref` among the wind's coordinates. The map is silently taken for flat, with "eastward" along x, here 17° off.
With a grid_mapping that cannot be read, the same job is refused until it says projection = "ignore".

Promises: P93, P104, P320.
Cause: src/dataset/cf/curved.cpp, find_mapping() knows only `grid_mapping`, and arrays with a grid_mapping_name or a pole.
"""

from wind_lib import *

START = (-124, 45)
END = east_of(*START, 3 * DAY)
bare = on_map().drop_vars("crs")
for name in "uv":
    del bare[name].attrs["grid_mapping"]


def case(data):
    def run():
        try:
            records = trace(data, LAMBERT(*START))  # in metres, as `describe` shows the axes
        except Refused:
            return ends_at(trace(data, START), *END)
        records["x"], records["y"] = LAMBERT(records.x, records.y, inverse=True)
        return ends_at(records, *END)

    return run


judge(
    {"grid_mapping": case(on_map())},
    {
        "proj4 of the file": case(bare.assign_attrs(proj4=LAMBERT.srs)),
        "spatial_ref": case(bare.assign_coords(spatial_ref=((), 0, {"crs_wkt": LAMBERT.crs.to_wkt()}))),
    },
)
