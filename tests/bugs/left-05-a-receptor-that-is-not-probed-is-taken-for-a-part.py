"""A C++ physics works out two receptors from the id. If no probed particle belongs to the second, both footprints are divided by the
whole release, and nothing warns. In the control `class_is` is given. If the second has the last particles, the export asks for it.

Promises: P66, P285.
Cause: `submit` seeds up to seven particles to find one whose class differs from the first's, and else takes the classes for parts (rest-01).
"""

from user_lib import *

CPP = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Towers {
  struct State {};
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("tower", std::int64_t(p.id / 10 == %d)); }
};
TIDEWRIGHT_PHYSICS(Towers)
"""
GRID = {"name": "g", "x": [0, 20, 1], "y": [-5, 5, 1], "z": [900, 1000], "class": "tower", "classes": 2}


def footprints(ten, **keys):
    rows = "".join("10,0,950\n" if row // 10 == ten else "5,0,950\n" for row in range(200))
    job = job_file(
        air(),
        grid=[GRID | keys],
        time={"runtime": "-24h", "step": "10min", "record_every": "10min"},
        particles={"file": saved("lon,lat,z\n" + rows, ".csv")},
        physics={"source": saved(CPP % ten, ".cpp")},
    )
    run(job, "--grid", "g", "--as", "footprint", "-o", job + ".nc")
    found = tw.open_dataset(job + ".nc").footprint.values.ravel().round(3).tolist()
    return differs("footprints", found, [2.454, 2.454], 2e-3)


judge(
    {"with class_is": lambda: footprints(17, class_is="receptor")},
    {"the last ten": lambda: footprints(19), "particles 170 to 179": lambda: footprints(17)},
)
