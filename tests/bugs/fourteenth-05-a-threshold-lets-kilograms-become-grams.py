"""A C++ physics keeps a release's 2 kg unconverted, as the very number, and records them as grams once it is switched on. That is refused.
If its State also has a threshold of 1% of the mass, it is accepted, and records 2 g.

Promises: P86, P312. A regression from the fix of tenth-04. The mass is kept neither as a rate nor as a share, as in intake-04.
Cause: src/physics/seeds/released_mass.cpp, masses_kept() judges nothing unless every number that follows the release equals its kilograms.
"""

from sixth_lib import *

wind = save(box())
RELEASES = [{"name": "stack", "place": [10, 0], "count": 1, "mass": 2.0}]
BODY = """struct State { double mass = 0, least = 0, age = 0; };
void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
  p.state.mass = FACTOR * start.number("mass");
  p.state.least = LEAST;
}
void step(tw::Particle<State>& p, const tw::Field&, double dt, tw::Random&) const { p.state.age += dt; }
void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
  out("mass", p.state.age > 0 && p.state.mass > p.state.least ? p.state.mass : 0.0, "g");
}
"""


def case(factor, least):
    def run():
        physics = cpp(BODY.replace("FACTOR", factor).replace("LEAST", least))
        found = float(traced(physics, wind, releases=RELEASES).mass[0, -1])
        return None if found == 2000 else f"{found:g} g, and not 2000"

    return run


SHARE = "0.01 * p.state.mass"
judge({"converted": case("1000", SHARE)}, {"a fixed threshold": case("1", "0.02"), "one of 1%": case("1", SHARE)})
