"""A physics' mass is in mg, ug or t, and its `seed` takes a share of it (p.mass *= 0.5). A release of 2 kg is recorded as 1 mg, or 1 t.
The same physics in g is refused, as client-13's test shows.

Promises: P86, P312, P268; atmosphere.md: a physics must convert it "or is refused".
Cause: src/job/unit_spellings.cpp, product_in() knows no mass but kg and g. For other units, is_converted() in
src/physics/seeds/released_mass.cpp takes any change for a conversion.
"""

from sixth_lib import *

wind = save(box())


def case(units, wanted):
    physics = tw.physics(tw.rk4, mass=(1.0, units))

    @physics.seed
    def _(p, field):
        p.mass *= 0.5

    def run():
        found = float(
            traced(physics, wind, releases=[{"name": "stack", "place": [10, 0], "mass": 2.0, "count": 1}]).mass[0, 0]
        )
        return None if found == wanted else f"half of 2 kg is recorded as {found:g} {units}"

    return run


judge(
    {"kg": case("kg", 1)},
    {units: case(units, wanted) for units, wanted in (("g", 1e3), ("mg", 1e6), ("ug", 1e9), ("t", 1e-3))},
)
