"""A keyword is declared in degC, and its starting values come from an array in `degK`, as NOAA's reanalyses spell kelvins, or in `degF`.
They are taken as they are, and the result has 288.15 degC. An array in `K` is refused.
Likewise a seed at 10 `degrees_west` starts at 10 degrees east.

Promises: P70; python.md: "An array whose `units` or `positive` differ from the field's, or from its keyword's, is refused."
Cause: check_units_of_one() (src/job/attributes.cpp) takes any two units with "deg" in them for the same. That is meant for longitudes.
"""

from client_lib import *

wind = save(box(lon=np.arange(-60.0, 61)))


def case(value, units):
    def run():
        given = xr.DataArray([value], attrs={"units": units})
        found = in_python(wind, tw.physics(tw.rk4, temp=(0.0, "degC")), lon=10, lat=20, temp=given).temp.iloc[0]
        return None if abs(found - 15) < 1e-6 else f"{value} {units} is recorded as {found} degC"

    return run


def west():
    found = in_python(wind, lon=xr.DataArray([10.0], attrs={"units": "degrees_west"}), lat=20).x.iloc[0]
    return None if found == -10 else f"10 W starts at {found:g} E"


judge(
    {"degC": case(15.0, "degC")},
    {"K": case(288.15, "K"), "degK": case(288.15, "degK"), "degF": case(59.0, "degF"), "degrees_west": west},
)
