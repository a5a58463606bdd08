"""Clang compiles only the closed set of src/physics/compile/simple_step.hpp. The unit tests hold its boundary."""

import os
import shutil

import pytest
from harness import ROOT, tidewright, write_job

PHYSICS = """{before}
#include <tidewright/physics.hpp>
namespace tw = tidewright;
{outside}
struct P {{
  struct State {{ double a, b; {state} }};
  void seed(tw::Particle<State>& p, tw::Random& r) const {{ {seed} }}
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& r) const {{
    tw::rk4(p, field, dt);
    {step}
  }}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{ out("a", p.state.a); }}
}};
TIDEWRIGHT_PHYSICS(P)
"""
OUTSIDE_THE_SET = {
    "air-01, a raw string": {
        "outside": 'constexpr char coast[] = R"(\n# #\n. .\n. .\n)";',
        "step": "p.state.a += coast[1 + p.id % 3];",
    },
    "air-02, an array reference": {
        "outside": "inline double next(unsigned (&w)[2]) { return w[0] = w[0] * 69069 + 1; }",
        "state": "unsigned w[2];",
        "step": "p.state.a = std::atan2(next(p.state.w), next(p.state.w));",
    },
    "air-03, a bit-field": {"state": "unsigned age : 12;", "step": "p.state.a += p.state.age++ - 8;"},
    "a macro that changes our header": {"before": "#define turned rotated", "step": "p.state.a += dt;"},
    "a zero whose sign g++ gets wrong": {"step": "p.state.a = 1 / (0.0 - tw::fabs(p.state.b));"},
}


def job_for(folder, **parts):
    code = PHYSICS.format_map(dict.fromkeys(["before", "outside", "state", "seed", "step"], "") | parts)
    return write_job(folder, code=code, time={"end": 0.1, "record_every": 0.05}, particles={"count": 70})


def with_wrapper(folder, name, script):
    (folder / "bin").mkdir()
    (folder / "bin" / name).write_text(f"#!/bin/sh\nreal={shutil.which(name)}\n{script}\n")
    (folder / "bin" / name).chmod(0o755)
    return {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(folder)}


@pytest.mark.parametrize("name", OUTSIDE_THE_SET)
def test_a_step_outside_the_set_stays_with_gcc(tmp_path, name):
    job = job_for(tmp_path, **OUTSIDE_THE_SET[name])
    fast = tidewright("reference", "--fast", job)
    assert fast.stdout == tidewright("reference", job).stdout
    assert "clang takes only simple files" in fast.stderr


def test_clang_is_not_run_for_a_large_state(tmp_path):
    env = with_wrapper(tmp_path, "clang++-19", f"touch {tmp_path}/ran; exit 1")
    tidewright("reference", job_for(tmp_path, state="double bins[8000];", step="p.state.bins[p.id] += dt;"), env=env)
    assert not (tmp_path / "ran").exists()


@pytest.mark.parametrize(
    ("name", "version", "reason"),
    [("g++", "__GNUC_MINOR__=3", "only beside g++ 12.2"), ("clang++-19", "__clang_major__=20", "only clang 19.1")],
)
def test_other_versions_are_not_paired(tmp_path, name, version, reason):
    env = with_wrapper(tmp_path, name, f'exec $real "$@" -D{version}')
    assert reason in tidewright("reference", "--fast", job_for(tmp_path, step="p.state.a += dt;"), env=env).stderr


def test_gcc_repeats_the_steps_of_clang(tmp_path):
    """This clang takes one constant for another. The trial at submission, at time 0, cannot see that."""
    env = with_wrapper(
        tmp_path, "clang++-19", 'for a; do case $a in *.cpp) sed -i s/0.0625/0.125/ "$a"; esac; done\nexec $real "$@"'
    )
    job = job_for(tmp_path, step="p.state.a += 0.0625 * p.time;")
    assert "the results differ" in tidewright("reference", "--fast", job, env=env, expect=1).stderr


def test_the_main_step_for_one_particle_is_in_the_set(tmp_path):
    job = write_job(
        tmp_path, code=(ROOT / "bench/kernel/co2_one.cpp").read_text().replace("5e4", "1e-6"), particles={"count": 70}
    )
    fast = tidewright("reference", "--fast", job)
    assert "not vectorised" not in fast.stderr and fast.stdout == tidewright("reference", job).stdout


@pytest.mark.xfail(strict=True, reason="hidden-array")
def test_an_index_beyond_a_hidden_array_of_structs_is_refused(tmp_path):
    job = job_for(
        tmp_path,
        outside="class Trail { tw::Vec at[2], last; public: void set(int n, tw::Vec to) { at[n] = to; } };",
        state="Trail trail;",
        step="p.state.trail.set(p.id == 9 ? 2 : 1, p.position);",
    )
    assert "particle 9" in tidewright("reference", job, expect=1).stderr
