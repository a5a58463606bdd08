"""Sound C++ physics that some passes of g++ 12 get wrong, and values that a record or a repeated step must keep."""

import csv
import math
from pathlib import Path

import numpy as np
import pytest
from harness import Reference, tidewright, write_job

HEAD = "#include <tidewright/physics.hpp>\nnamespace tw = tidewright;\n"
SHORT = {"end": 0.1, "step": 0.01, "record_every": 0.1}
# Each gives a record's right values, from its other ones.
RIGHT = {
    "rounding": lambda r: {"kept_a": np.float32(r["a"]), "kept_b": np.float32(r["b"])},
    "sum_of_pairs": lambda r: {"net": np.cumsum([0.0, *(r[f"t{j}"] for j in range(8))])[-1]},
    "minus_zero": lambda r: {"bearing": math.copysign(r["bearing"], int(10 * (r["y"] - 0.5)))},
    "shuffle": lambda r: {"rate": 2 * r["amount"] if r["time"] else 0},
    "early_zeros": lambda r: {"sum": 0.5 if r["time"] > 0.09 and r["trajectory"] % 200 == 199 else 0},
    "last_choice": lambda r: {
        "factor": 0 if not r["time"] else 1 if not r["wet"] else 0.5 if r["wet"] >= r["dry"] else 0.25
    },
}


def records(text):
    return [{name: float(x) for name, x in row.items()} for row in csv.DictReader(text.splitlines())]


@pytest.mark.parametrize("name", RIGHT)
def test_it_computes_what_was_written(cluster, tmp_path, name):
    code = Path(__file__).with_name("miscompiled").joinpath(f"{name}.cpp").read_text()
    workload = "vortices" if name == "early_zeros" else "gyre"
    job = write_job(tmp_path, workload, code=code, time=SHORT, particles={"count": 2000, "region": None})
    text = Reference(job).csv
    for found in (text, cluster.read(cluster.trace(job))):
        assert len(records(found)) >= 4000
        for record in records(found):
            for key, right in RIGHT[name](record).items():
                assert repr(record[key]) == repr(float(right)), record
        assert hash(found) == hash(text)


# A step is repeated alone, so this one gives the second value then.
BY_THE_BATCH = """
struct Odd {
  struct State { %s value; };
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) batch.state[i].value = batch.size > 1 ? %s : %s;
  }
};
TIDEWRIGHT_PHYSICS(Odd)
"""


@pytest.mark.parametrize("real", ["double", "float"])
def test_the_sign_of_a_nan_in_the_state_is_no_difference(cluster, tmp_path, real):
    job = write_job(tmp_path, code=HEAD + BY_THE_BATCH % (real, "NAN", "-NAN"), time=SHORT)
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest


@pytest.mark.parametrize("values", [("long", -1, -2), ("int", -1, -2), ("double", "NAN", 1)])
def test_but_values_that_only_look_like_nans_are(cluster, tmp_path, values):
    job = write_job(tmp_path, code=HEAD + BY_THE_BATCH % values, time=SHORT)
    assert "not deterministic" in cluster("wait", cluster.submit(job), expect=1).stderr


TAGGED = """
enum class Flags : std::uint32_t { afloat = 1, beached = 1u << 31 };
struct Tagged {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const { out("tag", %s); }
};
TIDEWRIGHT_PHYSICS(Tagged)
"""


@pytest.mark.parametrize("value", ["p.id << 57", "p.id == 64 ? Flags::beached : Flags::afloat"])
def test_an_unsigned_value_is_never_recorded_negative(cluster, tmp_path, value):
    job = write_job(tmp_path, code=HEAD + TAGGED % value, time=SHORT, particles={"count": 65})
    for said in (tidewright("reference", job, expect=1), cluster("wait", cluster.submit(job), expect=1)):
        assert "too large to record" in said.stderr and "particle 64" in said.stderr
    assert records(Reference(job, "--ids", "63:64").csv)[0]["tag"] in (63 << 57, 1)
