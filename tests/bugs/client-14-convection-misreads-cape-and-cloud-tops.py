"""The ground is at 700 hPa, about 3,000 m, and clouds reach 3,000 m above it.

- CAPE of 1 kJ/kg is refused by the physics "atmosphere" (user-09). tw.atmosphere.convection takes it for 1 J/kg, and nothing is mixed.
- A cloud top whose standard_name is cloud_top_altitude, so above the sea, is taken as above the ground, and air is mixed twice as high.

Promises: P88, P93, P74.
Cause: src/job/atmosphere.cpp, check_atmosphere() runs only for the built-in physics, and looks only at units, not at standard names.
"""

from client_lib import *

data = box(levels=("level", [1000.0, 850, 700, 500, 200, 100], {"units": "hPa"}), u=0.0, v=0.0)
for name, value, attributes in (
    ("sp", 7e4, {"units": "Pa"}),
    ("cape", 1000.0, {"units": "J kg-1"}),
    ("kilo", 1.0, {"units": "kJ kg-1"}),
    ("top", 3000.0, {"units": "m"}),
    (
        "altitude",
        6012.0,
        {"units": "m", "standard_name": "cloud_top_altitude", "long_name": "cloud top above mean sea level"},
    ),
):
    data[name] = ("time", "lat", "lon"), np.full((3, 71, 61), value), attributes
file = save(data)


def case(physics, cape, top):
    def run():
        least = in_python(
            file,
            physics,
            lon=10,
            lat=0,
            z=690,
            surface_pressure="sp",
            runtime="2d",
            record_every="10min",
            parameters={"cape": cape, "cloud_top": top, "convection_time_s": 600},
        ).z.min()
        return None if 455 < least < 490 else f"rises to {least:.0f} hPa, and the clouds to 472"

    return run


judge(
    {"built in": case("atmosphere", "cape", "top"), "Python": case(tw.atmosphere.convection, "cape", "top")},
    {
        "built in, kJ/kg": case("atmosphere", "kilo", "top"),
        "Python, kJ/kg": case(tw.atmosphere.convection, "kilo", "top"),
        "built in, an altitude": case("atmosphere", "cape", "altitude"),
    },
)
