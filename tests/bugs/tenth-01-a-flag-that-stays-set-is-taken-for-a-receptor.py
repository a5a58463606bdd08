"""A C++ physics splits one footprint by whether a particle has been over land. Four particles stay at sea, and one over land. Each part is
divided by its own particles alone, so the land's is five times too large. Python, and the same seeds in another order, give the right parts.

Promises: P66, P189, P285; grids.md: classes are receptors if no step can change them.
Cause: src/physics/seeds/footprint_classes.cpp, carried_columns() tries another particle in the first one's place, but never the first in the
other's. A flag that steps set and never clear passes that trial (rest-01).
"""

from user_lib import *

CPP = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Landfall {
  struct State { int land = 0; };
  void seed(tw::Particle<State>& p, tw::Random&) const { p.state.land = p.position[1] > 0; }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.position[1] > 0) p.state.land = 1;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("land", p.state.land); }
};
TIDEWRIGHT_PHYSICS(Landfall)
"""
GRID = {"name": "g", "x": [0, 20, 1], "y": [-5, 5, 1], "z": [900, 1000], "class": "land", "classes": 2}
SEA, LAND = "10,-2,950\n" * 4, "10,2,950\n"


def footprints(rows):
    job = job_file(
        air(),
        grid=[GRID],
        time={"runtime": "-24h", "step": "10min", "record_every": "10min"},
        particles={"file": saved("lon,lat,z\n" + rows, ".csv")},
        physics={"source": saved(CPP, ".cpp")},
    )
    run(job, "--grid", "g", "--as", "footprint", "-o", job + ".nc")
    found = tw.open_dataset(job + ".nc").footprint.values.ravel().round(3).tolist()
    return differs("footprints", found, [1.963, 0.491], 2e-3)


judge({"land first": lambda: footprints(LAND + SEA)}, {"sea first": lambda: footprints(SEA + LAND)})
