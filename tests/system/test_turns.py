"""A one-particle step in C++ that reads the air after a jump is interleaved with others, to the same bits."""

import os

import model_levels
import pandas as pd
import pytest
from harness import Reference, tidewright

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


WITH_MORE = """
#include <cstdlib>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Jumper {
  struct State { double sum; };
  MEMBERS
  void step(tw::Particle<State>& p, const tw::Field& field, double, tw::Random& random) const {
    const auto height = [&] { return field.height(p.position, p.time); };
    const auto fill_value = [&] { return field.scalar("u", {0.2, 54.8, 5e4}, p.time); };
    const double minute = (p.time - 1577836800) / 60;
    for (int i = 0; i < 3; ++i) p.position[2] = field.z_at_height(p.position, p.time, height() + random.normal());
    STATEMENTS
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("sum", p.state.sum); }
};
TIDEWRIGHT_PHYSICS(Jumper)
"""


def one_batch(folder, statements, members="", **physics):
    """A job of 64 particles that stay together, and take turns from about minute 32 of 120."""
    u = model_levels.VALUES["u"].copy()
    u[..., 0, 0] = float("nan")
    model_levels.write_cf(folder / "air.nc", names=("u", "v", "w", "ps", "t"), values={"u": u})
    (folder / "jumper.cpp").write_text(WITH_MORE.replace("MEMBERS", members).replace("STATEMENTS", statements))
    return model_levels.write_job(
        folder,
        seeds=[(4.3, 45.2, 5e4)] * 64,
        field={"temperature": "t"},
        time={"step": "1min", "end": "2020-01-01T02:00:00Z", "record_every": "1h"},
        physics={"name": None, "source": "jumper.cpp"} | physics,
    )


@pytest.mark.parametrize(
    ("statements", "members"),
    [
        ("if (p.id == 50 && minute == 3 && std::isnan(fill_value())) __builtin_trap();", ""),
        (
            "if ((minute == 60 && p.id == 0) || (minute == 61 && p.id == 63)) {"
            "  if (!is_known) u = fill_value(), is_known = true;"
            "  p.state.sum += u > 0;"
            "}",
            "mutable bool is_known = false; mutable double u = 0;",
        ),
        (
            "if (minute >= 60) { if (!table) table = new char[40 << 20]; p.state.sum += table[p.id] = 1; }",
            "mutable char* table = nullptr;",
        ),
        (
            "if (minute >= 60) { if (!table) table = (char*)calloc(40, 1 << 20); p.state.sum += table[p.id]; }",
            "mutable char* table = nullptr; ~Jumper() { free(table); }",
        ),
    ],
    ids=["a-crash-on-a-fill-value", "a-kept-fill-value", "a-late-table", "a-late-table-from-calloc"],
)
def test_a_batch_ends_as_in_the_reference(tmp_path, statements, members):
    job = one_batch(tmp_path, statements, members)
    assert Reference(job, "--fast").csv == Reference(job).csv


def test_an_endless_loop_of_reads_times_out(tmp_path):
    job = one_batch(tmp_path, "while (minute == 60 && height() > 0) ++p.state.sum;", step_seconds_max=1)
    assert "step 60" in tidewright("reference", job, "--fast", expect=1, timeout_s=60).stderr


def test_a_crash_in_turns_still_fails_the_job(tmp_path):
    job = one_batch(tmp_path, "if (minute == 60 && p.id == 50) __builtin_trap();")
    assert "particle 50, step 60" in tidewright("reference", job, "--fast", expect=1).stderr


@pytest.mark.parametrize("minute", [0, 36])
def test_a_slow_table_is_not_built_for_each_lane(tmp_path, minute):
    def processor_seconds(*arguments):
        before = sum(os.times()[2:4])
        tidewright("reference", job, *arguments)
        return sum(os.times()[2:4]) - before

    build = f"if (minute >= {minute} && total == 0) for (int i = 1; i < 20'000'000; ++i) total = tw::sqrt(total + i);"
    job = one_batch(tmp_path, build + "p.state.sum += total;", "mutable double total = 0;")
    processor_seconds()  # compiles it
    assert processor_seconds("--fast") < 5 * processor_seconds()
