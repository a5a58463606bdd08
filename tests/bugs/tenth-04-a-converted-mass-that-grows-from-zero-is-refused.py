"""A C++ physics converts a release's kilograms to grams in its seed, and keeps them as a rate, or keeps a share of 2%. Its recorded mass
starts at 0. The job is refused, and told to convert in the seed. Before the fix of intake-04 it gave the right grams.

Promises: P86, P312.
Cause: src/physics/seeds/released_mass.cpp, masses_kept() takes any number of the State that doubles with the release for the mass itself.
"""

from sixth_lib import *

wind = save(box())
RELEASES = [{"name": "stack", "place": [10, 0], "count": 1, "mass": 2.0}]
BODY = """struct State { double kept = 0, mass = 0; };
void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const { p.state.kept = start.number("mass") * 1000 SCALE; }
void step(tw::Particle<State>& p, const tw::Field&, double dt, tw::Random&) const { p.state.mass += p.state.kept * GROWTH; }
void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("mass", p.state.mass, "g"); }
"""


def case(scale, growth, grams):
    def run():
        physics = cpp(BODY.replace("SCALE", scale).replace("GROWTH", growth))
        found = float(traced(physics, wind, releases=RELEASES).mass[0, -1])
        return None if abs(found - grams) < 1e-6 else f"{found:g} g, and not {grams}"

    return run


judge(
    {"grams": case("", "dt / 3600", 2000)},
    sound={"grams a second": case("/ 3600", "dt", 2000), "a share": case("* 0.02", "dt / 3600", 40)},
)
