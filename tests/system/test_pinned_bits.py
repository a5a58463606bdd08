"""Any build of one version may resume or repair another's job, so the bits of results belong to the version.

If a change must alter these digests, and the version below has been released, raise the version with them.
"""

import pytest
import wind_files
from harness import WORKLOADS, Reference, tidewright, write_job

VERSION = "0.18.0"
DIGESTS = {
    "gyre": "f1baadae840dce588c36eb4b3f1e29ef",
    "jet": "722f18c9f5e669681ff559fbab200f16",
    "plume": "bff09f38f2eac5fa5771c43c12f5ea94",
    "vortices": "61a81b92252102c530c775f59aeafded",
    "sphere": "6ec6c253bec6e02d2631a0e40f351e0b",
}

DECAY = """
#include <cmath>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Decay {
  struct State { double mass; };
  explicit Decay(const tw::Parameters&) {}
  void seed(tw::Particle<State>& p, tw::Random& random) const { p.state.mass = 1 + random.uniform(); }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    p.position[0] += 0.01 * random.normal();
    p.state.mass *= std::exp(-dt * 1e-5 * (1 + std::sin(p.position[1])));
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass);
  }
};
TIDEWRIGHT_PHYSICS(Decay)
"""


def write_globe_job(folder):
    winds = wind_files.globe_winds(region=((-180, 180), (-89, 89), (300, 900)))
    wind_files.write(folder / "a.nc", winds)
    return wind_files.write_job(folder, winds, physics=DECAY)


@pytest.mark.parametrize("name", [*WORKLOADS, "sphere"])
def test_one_version_gives_one_answer(tmp_path, name):
    job = write_globe_job(tmp_path) if name == "sphere" else write_job(tmp_path, name)
    assert (tidewright("--version").stdout.strip(), Reference(job).digest) == (VERSION, DIGESTS[name])
