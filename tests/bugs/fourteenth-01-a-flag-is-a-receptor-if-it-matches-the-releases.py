"""A C++ physics splits one footprint by whether a particle has touched land, which a step notes only near the ground. One release stays
at sea, and one over land. If that at sea is listed first, each part is silently divided by its own particles: land's is five times too large.

Promises: P66, P189, P285; grids.md: "The export asks for it if two particles keep their classes when `submit` tries each in the other's place."
Cause: src/export/footprint.cpp, kind_of_steady_classes() does not ask about a carried class whose values equal the releases' numbers.
mark_worked_out_classes() has seen that it follows the place and not the number, but leaves a carried class unmarked.
"""

from sixth_lib import *

WHOLE = 3600 / (2e4 / 9.80665 / 0.0289644)
GRID = {"x": [0, 60, 1], "y": [-9, 9, 1], "z": [400, 600], "class": "land", "classes": 2, "quantity": "footprint"}
SEA, LAND = {"name": "ship", "place": [50, 0, 500], "count": 4}, {"name": "mast", "place": [20, 0, 500], "count": 1}
wind = save(box(levels=PRESSURES))
physics = cpp("""struct State { int land; };
  void seed(tw::Particle<State>& p, tw::Random&) const { p.state.land = p.position[0] < 35; }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.position[0] < 35 && p.position[2] > 900) p.state.land = 1;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("land", p.state.land); }""")


def case(*releases, **grid):
    def run():
        times = {"start": "2020-01-02", "runtime": "-1h", "record_every": "10min"}
        found = (
            traced(physics, wind, releases=list(releases), grid=GRID | grid, **times).footprint.values.ravel() / WHOLE
        )
        return (
            None
            if np.allclose(found, [0.8, 0.2])
            else f"sea and land have {found.round(3)} of the whole, not [0.8 0.2]"
        )

    return run


judge({"class_is": case(SEA, LAND, class_is="part")}, {"land first": case(LAND, SEA), "sea first": case(SEA, LAND)})
