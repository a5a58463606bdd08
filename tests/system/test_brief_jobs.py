"""Jobs whose particles are released at their own times, and mostly end at once."""

import shutil

from harness import write_job

FEW_LAST = """
#include <unistd.h>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct FewLast {
  struct State {};
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const {
    if (p.id < LASTING) usleep(1000); else p.stop();
  }
};
TIDEWRIGHT_PHYSICS(FewLast)
"""


def test_a_job_that_plainly_fits_is_taken_without_waiting_for_its_lasting_particles(cluster, tmp_path):
    """If all lasted, one copy would fill the disk. The samples used to run out of time, and `submit` then warned."""
    count, record_bytes = 12_800, 24
    records = shutil.disk_usage(tmp_path).free // (count * record_bytes)
    job = write_job(
        tmp_path,
        code=FEW_LAST.replace("LASTING", str(count // 32)),
        particles={"count": count},
        field={"interval": 4.0},
        time={"end": float(records), "step": 1.0, "record_every": 1.0},
    )
    answer = cluster("submit", job)
    cluster("delete", answer.stdout.strip())
    assert "warning" not in answer.stderr
