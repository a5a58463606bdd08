"""CAM's PRECT beside its PRECC washes out as 5 mm would, where 3 fell. The control names PRECL, the large-scale rain.

Promise: P93, P372.
Cause: is_all_rain() in src/dataset/cf/surface_flux.cpp lets a word for a part overrule one for the whole, and PRECT's long_name names both parts.
"""

from wind_lib import *


def rate(mm_an_hour, kind):
    return mm_an_hour / 3.6e6, {"units": "m/s", "long_name": f"{kind} precipitation rate (liq + ice)"}


DATA = weather(
    PRECT=rate(3, "Total (convective and large-scale)"),
    PRECL=rate(1, "Large-scale (stable)"),
    PRECC=rate(2, "Convective"),
)


def case(rain):
    def felt():
        release = {"name": "a", "place": [10, 0], "height": 50, "mass": 1.0, "count": 1}
        parameters = {"rain": rain, "convective_rain": "PRECC", "rain_top": 3000, "washout": [1e-4, 1]}
        mm = -np.log(mass_left(DATA, release, parameters)) / 0.36
        return None if abs(mm - 3) < 0.01 else f"washes out as {mm:.1f} mm would, where 3 fell"

    return felt


judge({"PRECL and PRECC": case("PRECL")}, doubtful={"PRECT and PRECC": case("PRECT")})
