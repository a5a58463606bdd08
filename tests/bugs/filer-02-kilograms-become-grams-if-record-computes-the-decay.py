"""A C++ physics keeps a release's 2 kg as that very number, beside a threshold, and `record` computes their decay and calls them grams.
The control converts them in `seed`. Without the threshold the job is refused.

Promises: P86, P312; atmosphere.md: a physics whose mass has other units must convert it, or is refused.
Cause: shows_the_kilograms() (src/physics/seeds/released_mass.cpp) needs the greatest record to be the release's number, or one that the
State holds. masses_kept() judges nothing beside a threshold.
"""

from sixth_lib import *

wind = save(box())
RELEASES = [{"name": "stack", "place": [10, 0], "count": 1, "mass": 2.0}]
DECAY = """struct State { double mass, least, age; };
void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
  p.state = {FACTOR * start.number("mass"), SHARE * FACTOR * start.number("mass"), 0};
}
void step(tw::Particle<State>& p, const tw::Field&, double dt, tw::Random&) const { p.state.age += dt; }
void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
  const double left = p.state.mass / (1 + p.state.age / 14400);
  out("mass", p.state.age > 0 && left > p.state.least ? left : 0.0, "g");
}
"""


def decayed(factor, threshold):
    def case():
        physics = cpp(DECAY.replace("FACTOR", factor).replace("SHARE", threshold))
        found = float(traced(physics, wind, releases=RELEASES).mass[0, -1])
        return None if abs(found - 1600) < 1e-3 else f"80% of 2 kg are recorded as {found:g} g"

    return case


judge({"converted": decayed("1000", "0.01")}, {"no threshold": decayed("1", "0"), "a threshold": decayed("1", "0.01")})
