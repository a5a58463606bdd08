"""Sound winds that 0.11.0 traced are refused for what has no bearing on them. For the latitude, the line that is advised would swap the axes.

Promises: P52, P207.
Causes: src/dataset/zarr/zarr.cpp, check_unknown(), goes by the name alone. src/dataset/cf/roles.cpp, sign_against(), lets a comment outweigh the
name, units and standard_name. src/dataset/cf/mapping.cpp, refuse_unnamed_map(), takes any EPSG code but 4326 for a map.
"""

from wind_lib import DAY, box, east_of, ends_at, judge, new, trace


def drifts(data):
    return ends_at(trace(data, (5, 0), wind=["u", "v"]), *east_of(5, 0, 10 * DAY))


def store(kind):
    box().assign(sp=(box().u * 100).astype(kind).assign_attrs(units="hPa")).to_zarr(path := new(".zarr"))
    return drifts(path)


def commented(comment):
    data = box()
    return drifts(data.assign_coords(lat=data.lat.assign_attrs(standard_name="latitude", comment=comment)))


def flat(**said):
    data = box().rename(lon="x", lat="y").assign_attrs(said)
    data = data.assign_coords({name: (name, data[name].values * 1e5, {"units": "m"}) for name in "xy"})
    return None if abs(trace(data, (0, 0)).iloc[-1].x - 10 * DAY) < 1 else "ends elsewhere"


judge(
    {"float32 sp": lambda: store("f4"), "another comment": lambda: commented("even"), "flat": flat},
    sound={
        "unused float16 sp": lambda: store("f2"),
        "a comment": lambda: commented("same spacing as longitude"),
        "a vertical datum": lambda: flat(vertical_datum="EPSG:5703"),
    },
)
