"""Sound seeds from Python, which 0.11.0 traced rightly, are refused. The steps in CHANGELOG.md, "Convert them" and "Delete it", do not apply.

- A keyword's array spells the keyword's own units otherwise: `Celsius` for `degC`, `µm` for `um`, `percent` for `%`, `PSU` for `psu`.
- Ten particles start at each of two moorings on the equator, at 5 and 50 degrees east. The eleventh is taken for a row of totals.

Promises: P70, P85; python.md refuses only units that differ.
Cause: ratio_of_units() (src/job/unit_spellings.cpp) knows few spellings, and check_units_of_one() refuses what it cannot compare.
Totals::is_summary() (src/job/totals.cpp) also judges arrays, and does not see that the rows after the "total" repeat it.
"""

from client_lib import *

wind = save(box())


def spelt(declared, given):
    def run():
        values = xr.DataArray([15.0], attrs={"units": given})
        found = in_python(wind, tw.physics(tw.rk4, q=(0.0, declared)), lon=10, lat=20, q=values).q.iloc[0]
        return None if found == 15 else f"starts at {found}"

    return run


def moorings(each):
    return lambda: ends_at(in_python(wind, lon=np.repeat([5.0, 50.0], each), lat=0), *east_of(5, 0, 10 * DAY))


SPELLINGS = {"degC": "Celsius", "um": "µm", "%": "percent", "psu": "PSU"}
judge(
    {"one spelling": spelt("degC", "degC"), "eleven at each mooring": moorings(11)},
    sound={given: spelt(declared, given) for declared, given in SPELLINGS.items()}
    | {"ten at each mooring": moorings(10)},
)
