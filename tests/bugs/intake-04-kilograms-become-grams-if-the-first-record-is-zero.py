"""A release of 2 kg is recorded as 2 g, if the physics has its mass in grams and records 0 until it is switched on, as grids.md allows
of an amount. Without the switch the job is refused. The fix of sixth-05 opened client-13 again.
That is fixed. What is left is a C++ physics that keeps only a share of the kilograms.

Promises: P86, P312; atmosphere.md: a physics whose mass has other units must convert it, or is refused.
Cause: src/physics/seeds/released_mass.cpp, check_released_mass() takes the mass for the physics' own if the first record is the same for
twice the release. That says nothing of the keyword, or of later records.
"""

from sixth_lib import *

wind = save(box())
RELEASES = [{"name": "stack", "place": [10, 0], "count": 1, "mass": 2.0}]


def ageing(p, field, dt):
    p.age += dt


def case(units, per_kilogram, from_age):
    physics = tw.physics(tw.rk4, ageing, mass=(1.0, units), age=0.0)

    @physics.record
    def _(p, field):
        return {"mass": (p.mass if p.age >= from_age else 0.0, units)}

    def run():
        found = float(traced(physics, wind, releases=RELEASES).mass[0, -1])
        return None if found == 2 * per_kilogram else f"2 kg are recorded as {found:g} {units}"

    return run


SHARE = """struct State { double rate, mass; };
void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
  p.state = {FACTOR * 0.02 * start.number("mass") / 3600, 0};
}
void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const { p.state.mass = 3600 * p.state.rate; }
void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("mass", p.state.mass, "g"); }
"""


def share(factor):
    def run():
        found = float(traced(cpp(SHARE.replace("FACTOR", factor)), wind, releases=RELEASES).mass[0, -1])
        return None if abs(found - 40) < 1e-3 else f"2% of 2 kg are recorded as {found:g} g"

    return run


judge(
    {"kg, switched on later": case("kg", 1, 600), "a converted share": share("1000")},
    {"g": case("g", 1e3, 0), "g, switched on later": case("g", 1e3, 600), "a share": share("1")},
)
