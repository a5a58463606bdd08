"""Physics that writes past the end of its memory harms no node, and no other job."""

import pytest
from harness import GatedJob, Reference, write_job

PHYSICS = """
#include <cstdlib>
#include <string>
#include <vector>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Overrun {
  struct State { int steps; double values[16]; };
  int extra;
  mutable double member[16];
  explicit Overrun(const tw::Parameters& given) : extra(given.number("extra")) {}

  [[gnu::noipa]] static void fill(double* values, int count) {
    for (int i = 0; i < count; ++i) values[i] = 0.1 * i;
  }
  void work(State& state, std::uint64_t id) const {
    const bool is_due = state.steps++ == 137 && id == 613;
    const int count = is_due ? 16 + extra : 16;
    WORK;
  }
  STEP
};
TIDEWRIGHT_PHYSICS(Overrun)
"""

STEPS = {
    "one": """void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
        tw::rk4(p, field, dt);
        work(p.state, p.id);
    }""",
    "batch": """void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
        tw::rk4(batch, field, dt);
        for (int i = 0; i < batch.size; ++i) work(batch.state[i], batch.id[i]);
    }""",
}

WORK = {
    "vector": "std::vector<double> values(16); fill(values.data(), count)",
    "malloc": "auto* values = static_cast<double*>(std::malloc(128)); fill(values, count); std::free(values)",
    "string": "std::string text(128, 0); fill(reinterpret_cast<double*>(text.data()), count)",
    "thread-local": "thread_local double values[16]; fill(values, count)",
    "kept-vector": "thread_local std::vector<double> values(16); fill(values.data(), count)",
    "state": "fill(state.values, count)",
    "local": "double values[16]; fill(values, count)",
    "static": "static double values[16] = {1}; fill(values, count)",
    "member": "fill(member, count)",
}


def write_overrun(folder, work, form="one", extra=0):
    code = PHYSICS.replace("WORK", work).replace("STEP", STEPS[form])
    return write_job(folder, "jet", name="overrun", code=code, physics={"parameters": {"extra": extra}})


@pytest.mark.parametrize(
    ("place", "form"), [(place, "one") for place in WORK] + [("vector", "batch"), ("state", "batch")]
)
def test_an_overrun_stays_in_its_job(start_cluster, tmp_path, place, form):
    cluster = start_cluster(3)
    bystander, pids = GatedJob(tmp_path), cluster.pids()
    bystander_id = bystander.start(cluster)
    for extra in (4, 48, 984, 99_984):
        job_id = cluster.submit(write_overrun(tmp_path, WORK[place], form, extra))
        cluster("wait", job_id, "--timeout", 60, expect=None)
        assert cluster.status(job_id)["state"] in ("failed", "done")  # it may go unnoticed
    bystander.let_through()
    assert cluster.wait(bystander_id)["digest"] == bystander.reference().digest
    assert cluster.up().pids() == pids, "a node died"


def test_a_leak_fails_its_job(cluster, tmp_path):
    work = "for (int i = 0; is_due && i < 100; ++i) fill(new double[10'000'000], count)"
    message = cluster("wait", cluster.submit(write_overrun(tmp_path, work)), expect=1).stderr
    assert "particle 613, step 137" in message and "out of memory" in message
