"""Seeds come as arrays whose units say west or south, with one more word or a full stop: "decimal degrees west", "deg. W". They are traced
in the other hemisphere. With "degrees_west" they are refused.

Promises: P70; python.md: "An array whose `units` or `positive` differ from the field's, or from its keyword's, is refused."
Cause: sense_of() (src/job/unit_spellings.cpp) matches the whole text, and any other with "deg" in it passes for plain degrees.
"""

from client_lib import *

WIND = box(lon=np.arange(-60.0, 61), lat=np.arange(-30.0, 31))


def starts(name, units, lon, lat):
    def case():
        place = {"lon": 20.0, "lat": 10.0}
        place[name] = xr.DataArray([place[name]], dims="site", attrs={"units": units})
        try:
            first = in_python(WIND, runtime="1h", **place).iloc[0]
        except Refused:
            if min(lon, lat) > 0:
                raise
            return None
        return None if (first.x, first.y) == (lon, lat) else f"starts at {first.x}, {first.y}"

    return case


WEST = [
    "decimal degrees west",
    "decimal_degrees_west",
    "degrees west longitude",
    "degrees (west)",
    "deg. W",
    "degrees_west ",
]
judge(
    {
        "decimal degrees east": starts("lon", "decimal degrees east", 20, 10),
        "degrees_west": starts("lon", "degrees_west", -20, 10),
    },
    {repr(units): starts("lon", units, -20, 10) for units in WEST}
    | {"decimal degrees south": starts("lat", "decimal degrees south", 20, -10)},
)
