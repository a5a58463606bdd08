"""Physics that writes past the end of its memory harms no node, and no other job."""

import re
from pathlib import Path

import pytest
from harness import GatedJob, Reference, until, write_job

PHYSICS = """
#include <cstdlib>
#include <memory>
#include <sstream>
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
        status = cluster.status(job_id)
        if place in ("vector", "malloc"):
            assert status["state"] == "failed" and "particle 613, step 137" in status["reason"]
            assert extra > 4 or "past the end" in status["reason"]
        else:  # a short one may go unnoticed
            assert status["state"] == "failed" or (status["state"] == "done" and extra < 99_984)
    bystander.let_through()
    assert cluster.wait(bystander_id)["digest"] == bystander.reference().digest
    assert cluster.up().pids() == pids, "a node died"


def test_memory_passes_between_the_physics_and_the_libraries(cluster, tmp_path):
    work = """
        if (!is_due) return;
        std::istringstream in(std::string(5000, 'x'));
        std::string line(100, 'y');
        std::getline(in, line);  // the C++ library frees what was allocated here
        std::ostringstream out(std::move(line));
        out << std::string(9000, 'z');
        std::free(std::realloc(realpath("/", nullptr), 9000));  // and the reverse

        struct alignas(8192) Wide { double values[16]; };
        const auto wide = std::make_unique<Wide[]>(3);
        fill(wide[2].values, count);
        auto* grown = static_cast<double*>(std::calloc(16, 8));
        fill(grown, count);
        grown = static_cast<double*>(std::realloc(grown, 1 << 24));
        if (out.str().size() != 9000 || std::uintptr_t(wide.get()) % 8192 != 0 || grown[1] != 0.1) std::abort();
        std::free(grown)"""
    file = write_overrun(tmp_path, work)
    assert cluster.wait(cluster.submit(file))["digest"] == Reference(file).digest


def test_the_heap_is_bounded_and_given_back(cluster, tmp_path):
    work = "for (int i = 0; is_due && i < 100; ++i) fill(new double[10'000'000], count)"
    assert "bad_alloc" in cluster("wait", cluster.submit(write_overrun(tmp_path, work)), expect=1).stderr

    def has_a_heap(pid):  # of 4 GiB, less what is out of bounds
        spans = re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE)
        return any(3 << 30 < int(end, 16) - int(begin, 16) < 5 << 30 for begin, end in spans)

    until(lambda: not any(map(has_a_heap, cluster.pids())), "every node has given the heap back")
