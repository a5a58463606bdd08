"""A C++ physics records `p.id / 100` as a grid's class, for two receptors of 100 particles each. Each footprint is divided by all 200
particles, so it is half of what the same physics gives in Python. Nothing warns. With `class_is = "receptor"` it is right, as grids.md says.

Promises: P66, P285.
Cause: src/export/footprint.cpp cannot tell that no C++ step changes a class, and takes the classes for parts of one footprint (fourth-01).
"""

from user_lib import *

CPP = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Towers {
  struct State {};
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("tower", std::int64_t(p.id / 100)); }
};
TIDEWRIGHT_PHYSICS(Towers)
"""
PYTHON = """import tidewright as tw
@tw.physics()
def f(p, field, dt):
    tw.rk4(p, field, dt)
@f.record
def _(p, field):
    return {"tower": p.id // 100}
"""
GRID = {"name": "g", "x": [0, 20, 1], "y": [-5, 5, 1], "z": [900, 1000], "class": "tower", "classes": 2}
SEEDS = saved("lon,lat,z\n" + "5,0,950\n" * 100 + "10,0,950\n" * 100, ".csv")


def footprints(source, ending, **keys):
    job = job_file(
        air(),
        grid=[GRID | keys],
        time={"runtime": "-24h", "step": "10min"},
        particles={"file": SEEDS},
        physics={"source": saved(source, ending)},
    )
    run(job, "--grid", "g", "--as", "footprint", "-o", job + ".nc")
    return differs(
        "footprints", tw.open_dataset(job + ".nc").footprint.values.ravel().round(3).tolist(), [2.454, 2.454], 2e-3
    )


judge(
    {
        "Python": lambda: footprints(PYTHON, ".py"),
        "C++ with class_is": lambda: footprints(CPP, ".cpp", class_is="receptor"),
    },
    {"C++": lambda: footprints(CPP, ".cpp")},
)
