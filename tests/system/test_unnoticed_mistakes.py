"""Mistakes in C++ physics that would give a wrong answer fail the job, and what only looks like them does not."""

import pytest
from harness import Reference, tidewright, write_job
from test_guest import write_mine

SHORT = {"time": {"end": 0.5}, "particles": {"count": 200}}


def test_a_repeated_step_is_compared_whatever_else_the_state_holds(cluster, tmp_path):
    step = "static long calls = 0; if (p.time > 0.1) p.state.x += ++calls"
    job = write_mine(tmp_path, step, SHORT, state="std::optional<double> landed_at")
    assert "step() is not deterministic" in cluster("wait", cluster.submit(job), expect=1).stderr


@pytest.mark.parametrize("unrecorded", ["next", "landed_at", "parts[1].mass"])
def test_even_what_is_not_recorded_is_compared(cluster, tmp_path, unrecorded):
    step = f"static long calls = 0; if (p.time > 0.1) p.state.{unrecorded} = ++calls"
    state = "double next; std::optional<double> landed_at; struct Part { std::optional<int> kind; float mass; }; std::array<Part, 2> parts"
    job = write_mine(tmp_path, step, SHORT, state=state)
    assert "step() is not deterministic" in cluster("wait", cluster.submit(job), expect=1).stderr


def test_a_union_is_compared_by_what_later_steps_make_of_it(tmp_path):
    step = "static long calls = 0; p.state.x += p.state.next; if (p.time > 0.1) p.state.next = ++calls"
    job = write_mine(tmp_path, step, SHORT, state="union { double next; long count; }")
    assert "step() is not deterministic" in tidewright("reference", job, expect=1).stderr


def test_but_what_is_unused_of_a_union_may_differ(cluster, tmp_path):
    step = "static int litter = 0; p.state.x += p.state.both[0]++; p.state.both[1] = ++litter"
    job = write_mine(tmp_path, step, SHORT, state="union { int both[2]; double other; }")
    assert cluster.read(cluster.trace(job)) == Reference(job).csv


KEEPS_ITS_PLACE = """#include <cassert>
#include <cstring>
#include <optional>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct P {
  struct State { std::optional<double> beached_at; double x = -1; };
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const {
    static long litter = 0;  // as the stack leaves in an empty optional
    std::memcpy(&p.state.beached_at, &++litter, sizeof litter);
    p.state.x = p.position[0] = 0.5 + 0.1 * p.time;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    assert(p.state.x < 0 || p.state.x == p.position[0]);
    out.position(p);
  }
};
TIDEWRIGHT_PHYSICS(P)
"""


def test_the_comparison_records_no_particle_that_never_was(cluster, tmp_path):
    (tmp_path / "keeps.cpp").write_text(KEEPS_ITS_PLACE)
    job = write_job(tmp_path, physics={"name": None, "source": "keeps.cpp"}, **SHORT)
    assert cluster.read(cluster.trace(job)) == Reference(job).csv


@pytest.mark.parametrize("bins", ["double bins[4]", "std::array<double, 4> bins"])
def test_an_index_just_beyond_an_array_fails_the_job(cluster, tmp_path, bins):
    job = write_mine(tmp_path, "p.state.bins[3 + (p.id == 7 && p.time > 0.1)] = 7", SHORT, state=bins)
    said = cluster("wait", cluster.submit(job), expect=1).stderr
    assert "an index beyond its array" in said and "particle 7" in said


IN_BATCHES = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Base { double age; };
struct P {
  struct State %s;
  static void fill(double* bins, int n) { bins[n] += 7; }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      const int n = 3 + (batch.id[i] == %d && batch.time[i] > 0.4);
      State& s = batch.state[i];
      %s;
    }
  }
};
TIDEWRIGHT_PHYSICS(P)
"""


@pytest.mark.parametrize(
    ("state", "write"),
    [
        ("{ double mass; std::array<tw::Vec, 4> trail; }", "s.trail.data()[n] = {7, 8, 9}"),
        ("{ double mass, bins[4]; }", "fill(s.bins, n)"),
        (": Base { std::array<double, 4> bins; }", "fill(s.bins.data(), n)"),
    ],
)
def test_a_write_into_the_next_state_fails_the_job(cluster, tmp_path, state, write):
    job = write_job(tmp_path, code=IN_BATCHES % (state, 7, write), **SHORT)
    for said in (cluster("wait", cluster.submit(job), expect=1), tidewright("reference", job, expect=1)):
        assert "an index beyond its array" in said.stderr and "particle 7" in said.stderr


def test_a_batch_that_stays_within_its_arrays_is_done(cluster, tmp_path):
    code = IN_BATCHES % (
        "{ double bins[4]; }",
        999,
        "fill(s.bins, n); if (batch.random(i).uniform() < 0.02) batch.stop(i)",
    )
    job = write_job(tmp_path, code=code, **SHORT)
    assert cluster.read(cluster.trace(job)) == Reference(job).csv


def test_one_particles_write_beyond_its_state_fails_the_job(cluster, tmp_path):
    step = "p.state.trail.data()[3 + (p.id == 7 && p.time > 0.1)][1] = 0"
    job = write_mine(tmp_path, step, SHORT, state="std::array<tw::Vec, 4> trail")
    assert "an index beyond its array" in cluster("wait", cluster.submit(job), expect=1).stderr


@pytest.mark.parametrize(
    "state",
    [
        "tw::Vec trail[4]; double mass",
        "struct Track { struct { double x, y; } points[2][2]; }; std::array<Track, 2> tracks; double mass",
    ],
)
def test_a_plain_array_of_structs_is_refused(tmp_path, state):
    job = write_mine(tmp_path, "", SHORT, state=state)
    assert "write `std::array<tw::Vec, 4> trail`" in tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize("write", ["[1] = 7", " = {7, 8, 9}", ".fill(7)"])
def test_an_index_beyond_a_std_array_of_structs_fails_the_job(tmp_path, write):
    step = f"p.state.trail[3 + (p.id == 7 && p.time > 0.1)]{write}"
    job = write_mine(tmp_path, step, SHORT, state="std::array<tw::Vec, 4> trail; tw::Vec next")
    assert "an index beyond its array" in tidewright("reference", job, expect=1).stderr


def test_the_address_of_an_end_may_be_taken(tmp_path):
    step = """const int n = 4 - (p.id > 999);
        std::vector<double> ones(n, 1);
        std::copy(&ones[0], &ones[n], p.state.bins);
        p.state.x = std::accumulate(&p.state.bins[0], &p.state.bins[n], 0.0)"""
    job = write_mine(tmp_path, step, SHORT, state="double bins[4]", globals="#include <numeric>\n")
    header, *_, last = Reference(job).csv.splitlines()
    assert float(last.split(",")[header.split(",").index("state")]) == 4


def test_a_constructor_that_could_not_be_called_is_refused(tmp_path):
    job = write_mine(tmp_path, "", SHORT, members="Mine() = default; explicit Mine(tw::Parameters&) {}")
    assert "the constructor must take (const tw::Parameters&)" in tidewright("reference", job, expect=2).stderr
