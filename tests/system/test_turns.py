"""A one-particle step in C++ that reads the air after a jump is interleaved with others, to the same bits."""

import model_levels
import pandas as pd

PHYSICS = """
#include <tidewright/atmosphere.hpp>
namespace tw = tidewright;
struct Jumper {
  struct State { double sum; };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::Diffusion(5000, 20).apply(p.position, p.time, field, dt, random);
    tw::rk4(p, field, dt);
    const double time = p.time + dt, height = field.height(p.position, time);
    if (height < 4000) p.position[2] = field.z_at_height(p.position, time, tw::abs(height + 200 * random.normal()));
    p.state.sum += field.air_density(p.position, time) + field.surface_pressure(p.position, time);
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("sum", p.state.sum);
  }
};
TIDEWRIGHT_PHYSICS(Jumper)
"""


def test_reads_of_the_air_have_the_references_bits(tmp_path):
    model_levels.write_cf(tmp_path / "air.nc", names=("u", "v", "w", "ps", "t"))
    (tmp_path / "jumper.cpp").write_text(PHYSICS)
    job = model_levels.write_job(
        tmp_path,
        field={"temperature": "t", "top_and_bottom": "reflect"},
        time={"record_every": "3h"},
        particles={"file": None, "count": 2000, "region": [[1, 17], [42, 53]], "height": [10, 9000]},
        physics={"name": None, "source": "jumper.cpp"},
    )
    pd.testing.assert_frame_equal(model_levels.records(job, "--fast"), model_levels.records(job), check_exact=True)
