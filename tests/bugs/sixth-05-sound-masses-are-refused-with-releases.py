"""With releases, these sound physics are refused, which 0.11.0 traced rightly:

- one whose `seed` gives each particle its own mass in grams (a raindrop's 0.02 g), where the release has no mass at all. With 50 g it passes;
- one whose mass is in kilograms, spelt "kg CO2", "kgC" or "Kg".

Promises: P86, P312. Regressions.
Cause: src/physics/seeds/released_mass.cpp, check_released_mass() takes every Python keyword `mass` as taken up from the release, even from its
default of 1 kg, and judges by the size of one record. A second probe with another mass would show whether it depends on it.
"""

from sixth_lib import *

wind = save(box())
PLACE = {"name": "cloud", "place": [10, 0], "count": 1}


def own(grams):
    physics = tw.physics(tw.rk4, mass=(0.0, "g"))

    @physics.seed
    def _(p, field):
        p.mass = grams

    return lambda: None if traced(physics, wind, releases=[PLACE]).mass[0, 0] == grams else "wrong mass"


def spelt(units):
    physics = tw.physics(tw.rk4, mass=(1.0, units))
    return lambda: None if traced(physics, wind, releases=[PLACE | {"mass": 2.0}]).mass[0, 0] == 2 else "wrong mass"


judge(
    {"its own 50 g": own(50.0), "kg": spelt("kg")},
    sound={"its own 0.02 g": own(0.02), "its own 0 g": own(0.0)}
    | {units: spelt(units) for units in ("kg CO2", "kgC", "Kg")},
)
