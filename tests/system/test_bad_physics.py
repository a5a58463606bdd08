"""Bad physics fails its own job and names the particle and step. The cluster carries on."""

import re

import pytest
from harness import GatedJob, Reference, tidewright, write_job

PHYSICS = """
#include <unistd.h>
#include <cmath>
#include <cstdlib>
#include <stdexcept>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

[[maybe_unused]] static int deeper(volatile int depth) { return depth < 0 ? 0 : deeper(depth + 1) + depth; }

struct Bad {
  struct State { int steps; };
  explicit Bad(const tw::Parameters&) {}
  void seed(tw::Particle<State>& p, tw::Random&) const { p.state.steps = 0; }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.state.steps++ == 137 && p.id == 613) { MISDEED; }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out.position(p); }
};
TIDEWRIGHT_PHYSICS(Bad)
"""

MISDEEDS = {
    "throw": 'throw std::runtime_error("out of carbon")',
    "segfault": "*static_cast<volatile int*>(nullptr) = 1",
    "abort": "std::abort()",
    "stack-overflow": "p.state.steps = deeper(1)",
    "endless-loop": "for (volatile int spin = 1; spin;) {}",
    "nan": 'p.position[1] = std::nan("")',
    "infinity": "p.position[0] = INFINITY",
    "bad-index": 'p.position[0] = field.at("u", 0, 9999, 0, 0)',
}


def write_bad_job(folder, misdeed, **sections):
    code = PHYSICS.replace("MISDEED", misdeed)
    return write_job(folder, "jet", name="bad", code=code, physics={"step_seconds_max": 1}, **sections)


def names_the_culprit(text):
    return re.search(r"\b613\b", text) and re.search(r"\b137\b", text)


@pytest.fixture(scope="module")
def bystander(cluster, tmp_path_factory):
    """A job that runs through all of the tests, and must then finish with the right records."""
    job, pids = GatedJob(tmp_path_factory.mktemp("bystander")), cluster.pids()
    job_id = job.start(cluster)
    yield
    job.let_through()
    assert cluster.wait(job_id)["digest"] == job.reference().digest
    assert cluster.up().pids() == pids, "a node died"


@pytest.mark.parametrize("misdeed", MISDEEDS)
def test_only_the_bad_job_fails(cluster, bystander, tmp_path, misdeed):
    file = write_bad_job(tmp_path, MISDEEDS[misdeed])
    job_id = cluster.submit(file)
    assert names_the_culprit(cluster("wait", job_id, expect=1).stderr)
    status = cluster.status(job_id)
    assert status["state"] == "failed" and names_the_culprit(status["reason"]) and not status.get("digest")
    assert misdeed != "throw" or "out of carbon" in status["reason"]
    cluster("export", job_id, "-o", tmp_path / "out.nc", expect=1)
    assert names_the_culprit(tidewright("reference", file, expect=1).stderr)


def test_results_that_differ_between_runs(cluster, tmp_path):
    code = re.sub(r"if .* MISDEED; }", "p.position[1] += 1e-9 * drand48();", PHYSICS)
    job_id = cluster.submit(write_job(tmp_path, "jet", code=code))
    cluster("wait", job_id, expect=1)
    status = cluster.status(job_id)
    assert status["state"] == "failed" and re.search(r"\d", status["reason"]) and "differ" in status["reason"]


def test_good_physics_runs_after_bad(cluster, tmp_path):
    cluster("wait", cluster.submit(write_bad_job(tmp_path, MISDEEDS["segfault"])), expect=1)
    file = write_bad_job(tmp_path, "p.stop()")
    assert cluster.wait(cluster.submit(file))["digest"] == Reference(file).digest


ROUND_UP = "const unsigned mode = _mm_getcsr(); _mm_setcsr(mode | _MM_ROUND_UP);"
ROUNDINGS = {
    "restored": f"{ROUND_UP} p.position[0] += 1e-3 * random.normal(); tw::rk4(p, field, dt); _mm_setcsr(mode);",
    "left": f"tw::rk4(p, field, dt); if (p.time > 1) {{ {ROUND_UP} }}",
}


@pytest.mark.parametrize("rounding", ROUNDINGS)
def test_a_changed_rounding_mode_reaches_no_other_job(start_cluster, tmp_path, rounding):
    code = f"""
        #include <xmmintrin.h>
        #include <tidewright/physics.hpp>
        namespace tw = tidewright;
        struct Rounds {{
          void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {{
            {ROUNDINGS[rounding]}
          }}
        }};
        TIDEWRIGHT_PHYSICS(Rounds)"""
    cluster, plain = start_cluster(2, 1), write_job(tmp_path, "jet")
    cluster("wait", cluster.submit(write_job(tmp_path, "jet", name="rounds", code=code)), expect=None)
    assert cluster.status(cluster.trace(plain))["digest"] == Reference(plain).digest


@pytest.mark.parametrize(
    "include", ['#include "rate.hpp"', '#include\t"rate.hpp"', "#include <{}/rate.hpp>", "#include <rate.hpp>"]
)
def test_a_changed_header_is_compiled_again(tmp_path, monkeypatch, include):
    if include == "#include <rate.hpp>":  # the compiler takes it for one of the system's
        monkeypatch.setenv("CPLUS_INCLUDE_PATH", str(tmp_path))
    code = f"""
        #include <tidewright/physics.hpp>
        {include.format(tmp_path)}
        struct Rated {{
          void step(tidewright::Batch<>& batch, const tidewright::Field& field, double dt) const {{
            tidewright::rk4(batch, field, rate * dt);
          }}
        }};
        TIDEWRIGHT_PHYSICS(Rated)"""
    file = write_job(tmp_path, code=code)
    digests = set()
    for rate in (1, 2):
        (tmp_path / "rate.hpp").write_text(f"constexpr double rate = {rate};")
        digests.add(Reference(file, "--ids", "0:1").digest)
    assert len(digests) == 2
