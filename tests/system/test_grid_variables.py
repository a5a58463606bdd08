"""A grid works out only the recorded variables that it names, and gets the values that a record would hold."""

import model_levels as model
import numpy as np
import pytest
import xarray as xr
from harness import tidewright

PHYSICS = """
import numpy as np
import tidewright as tw

@tw.physics(steps=0)
def counted(p, field, dt):
    tw.rk4(p, field, dt)
    p.steps += 1

@counted.record
def _(p, field):
    weight, other = 0.0, 1.0
    for n in range(p.id % 4):
        other *= field.air_temperature(p)
        weight += field.air_density(p) if n % 2 == 0 else field.u(p) ** 2
    if field.height(p) > 5000:
        weight, other = 2 * weight, other + weight
    return {"other": other, "weight": np.float32(weight), "kind": p.id % 3, "share": 60 // (p.steps - UNLUCKY)}
"""
GRID = {"name": "g", "x": [-20, 60, 1], "y": [30, 70, 1], "weight": "weight", "class": "kind", "classes": 3}


def job_in(folder, unlucky, every, **grid):
    model.write_cf(folder / "winds.nc", names=("u", "v", "w", "t", "ps"))
    (folder / "mine.py").write_text(PHYSICS.replace("UNLUCKY", str(unlucky)))
    return model.write_job(
        folder,
        field={"files": ["winds.nc"], "temperature": "t"},
        time={"end": "2020-01-01T02:00:00Z", "record_every": every},
        particles={"file": None, "count": 200, "region": [[3, 8], [44, 50], [30e3, 65e3]]},
        physics={"name": None, "source": "mine.py"},
        grid=[GRID | grid],
    )


def sums_of(job, *flags):
    tidewright("reference", job, "--grid", "g", "-o", job.with_name("g.nc"), *flags)
    return xr.load_dataset(job.with_name("g.nc")).g.values.ravel()


@pytest.mark.parametrize("flags", [[], ["--fast"]])
def test_a_grid_sums_what_would_be_recorded_and_skips_the_rest(tmp_path, flags):
    steps = model.records(job_in(tmp_path, -1, "10min"))
    steps = steps[steps.time > model.START]
    wanted = [600 * steps.weight[steps.kind == kind].to_numpy(np.float32).sum(dtype=float) for kind in range(3)]
    # `share` would divide by zero at the fifth step, at which no record is due.
    assert sums_of(job_in(tmp_path, 5, "1h"), *flags) == pytest.approx(wanted, rel=1e-12)


@pytest.mark.parametrize("flags", [[], ["--fast"]])
def test_a_fault_in_a_variable_that_it_names_fails_the_job(tmp_path, flags):
    job = job_in(tmp_path, 5, "1h", weight="share")
    said = tidewright("reference", job, "--grid", "g", "-o", tmp_path / "g.nc", *flags, expect=1).stderr
    assert "divided an integer by zero" in said and "step 5" in said
