"""A C++ physics has a default constructor, and one that takes `tw::Parameters&` without const. The second is never called, so the job is done
with other values. There is a warning only if the job gives a parameter; if it relies on the constructor's defaults there is none.

Promises: P6, P79 (as in a plain program), P52. Every other near miss of a signature is refused.
Cause: include/tidewright/detail/entry.hpp, create() tries only a const Parameters, and falls back to P(); the static_assert lets that pass.
"""

from wind_lib import *

SOURCE = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Drift {
  double speed = 0;
  Drift() = default;
  explicit Drift(%s tw::Parameters& p) : speed(p.number("speed", 0.25)) {}
  void step(tw::Particle<>& p, const tw::Field&, double dt, tw::Random&) const { p.position[0] += speed * dt; }
};
TIDEWRIGHT_PHYSICS(Drift)
"""


def case(const, **parameters):
    def run():
        job = {
            "field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25},
            "time": {"start": 0.0, "end": 1.0, "step": 0.25},
            "particles": {"file": text_file("x,y\n1,0.5\n")},
            "physics": {"source": text_file(SOURCE % const, ".cpp"), "parameters": parameters},
        }
        done = subprocess.run(
            [PROGRAM, "reference", text_file(tomli_w.dumps(job), ".toml")],
            capture_output=True,
            text=True,
            env=os.environ | {"XDG_CACHE_HOME": str(HOME)},
        )
        if done.returncode:
            raise Refused(done.stderr[-300:])
        x, wanted = pd.read_csv(io.StringIO(done.stdout)).x.iloc[-1], 1 + parameters.get("speed", 0.25)
        return (
            None
            if x == wanted
            else f"ends at x = {x}, not {wanted}, {'with a' if 'did not ask' in done.stderr else 'with no'} warning"
        )

    return run


judge(
    {"const": case("const"), "const, and a parameter": case("const", speed=0.5)},
    {"not const": case(""), "not const, and a parameter": case("", speed=0.5)},
)
