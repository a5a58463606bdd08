"""A job whose steps turn dear holds up no other."""

from harness import Reference, until, write_job

# After time 1 a step waits until the file `gate` exists. The records do not depend on that.
STUCK = """#include <unistd.h>
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Stuck {
  std::string gate;
  explicit Stuck(const tw::Parameters& p) : gate(p.text("gate")) {}
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    while (p.time > 1 && access(gate.c_str(), F_OK) != 0) usleep(20000);
    if (p.id == 7 && p.time > 1.5 && p.time < 1.55) usleep(120000);  // which ends its task
    tw::rk4(p, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Stuck)
"""


def test_other_jobs_go_on_while_every_thread_is_in_a_long_step(start_cluster, tmp_path):
    cluster, gate = start_cluster(2), tmp_path / "gate"
    physics = {"parameters": {"gate": str(gate)}, "step_seconds_max": 3600}
    file = write_job(tmp_path, name="stuck", code=STUCK, physics=physics, tuning={"brick": [16, 16]})
    stuck = [cluster.submit(file) for _ in range(2)]
    until(lambda: all(cluster.status(job)["share_stepped"] > 0 for job in stuck), "both have stepped", 100)

    small = write_job(tmp_path)
    urgent = cluster.submit(small, "--priority", 100)
    cluster("wait", urgent, "--timeout", 100)
    assert cluster.status(urgent)["digest"] == Reference(small).digest
    assert [cluster.status(job)["state"] for job in stuck] == ["running"] * 2

    gate.touch()
    assert {cluster.wait(job)["digest"] for job in stuck} == {Reference(file).digest}
