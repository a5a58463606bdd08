"""With `plain=True` a release of 2 kg is recorded as 2 g, if the physics has its mass in grams and records 0 until it is switched on.

Promises: P86, P312; atmosphere.md: a physics whose mass has other units must convert it, or is refused.
Cause: check_released_mass() (src/physics/seeds/released_mass.cpp) looks for the mass in the State, which is then in Python (intake-04).
"""

from user_lib import *

WIND = saved(wind(), ".nc")
RELEASES = [{"name": "stack", "place": [10, 0], "count": 1, "mass": 2.0}]


def ageing(p, field, dt):
    p.age += dt


def last_mass(units, wanted, plain=True):
    physics = tw.physics(tw.rk4, ageing, mass=(1.0, units), age=0.0)

    @physics.record
    def _(p, field):
        return {"mass": (p.mass if p.age >= 600 else 0.0, units)}

    result = trace(physics, WIND, releases=RELEASES, runtime="1h", step="10min", plain=plain)
    return differs(f"2 kg in {units}", float(result.mass[0, -1]), wanted)


judge(
    {"kg": lambda: last_mass("kg", 2)},
    {"g, compiled": lambda: last_mass("g", 2000, False), "g": lambda: last_mass("g", 2000)},
)
