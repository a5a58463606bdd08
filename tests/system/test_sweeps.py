"""A sweep can change any key, its exports say what each run had, and a run keeps every grid that it sums."""

import dataclasses
import functools
import tomllib

import numpy as np
import pytest
import tidewright as tw
import tomli_w
import wind_files
import xarray as xr
from harness import tidewright

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
JOB = {
    "field": GYRE,
    "time": {"start": 0, "end": 1, "step": 0.25},
    "particles": {"count": 5},
    "physics": {"name": "rk4"},
}
LEG = {"count": 3, "runtime": 1, "step": 0.25, "progress": False, "threads": 1}
GRIDS = [{"name": "air", "x": [0, 2, 2], "y": [0, 1, 1]}, {"name": "column", "x": [0, 2, 4], "y": [0, 1, 2]}]


def written(folder, job):
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


@tw.physics(mass=1.0)
def decay(p, field, dt, rate=1e-5, table=None):
    p.mass *= np.exp(-rate * dt)


def test_an_export_has_the_parameters_of_a_python_physics(tmp_path, cluster):
    given = {"rate": np.float32(0.125), "table": {"small": np.eye(2), "large": np.zeros(10**6), "none": None}}
    job = JOB | {"physics": {"source": decay, "parameters": given}}
    tw.trace(decay, GYRE, parameters=given, out=tmp_path / "a.nc", **LEG).close()
    assert tomllib.loads(xr.load_dataset(tmp_path / "a.nc").tidewright_job)["physics"]["parameters"]["rate"] == 0.125
    for result in (
        tw.trace(decay, GYRE, parameters=given, **LEG),
        tw.trace(decay, GYRE, parameters=given, cluster=cluster.file, **LEG),
        tw.Cluster(cluster.file).submit(job).wait(progress=False).dataset(),
        tw.reference(job),
    ):
        np.testing.assert_allclose(result.mass[:, -1], np.exp(-0.125))
        told = tomllib.loads(result.tidewright_parameters)
        assert told["rate"] == 0.125 and told["table"]["small"] == [[1, 0], [0, 1]]
        assert "(1000000,)" in told["table"]["large"]


def test_also_those_that_a_job_file_has_in_braces(tmp_path):
    (tmp_path / "still.py").write_text(
        "import tidewright as tw\n@tw.physics\ndef still(p, field, dt, a=1, b=1):\n    pass\n"
    )
    job = written(tmp_path, JOB | {"physics": {"source": "still.py"}})
    job.write_text(job.read_text() + "parameters = { a = 0.5, b = [1, 2] }\n")
    assert tomllib.loads(tw.reference(job).tidewright_parameters) == {"a": 0.5, "b": [1, 2]}


def test_and_the_numbers_that_were_bound_to_it():
    def step(p, field, dt, rate):
        p.mass *= np.exp(-rate * scale * dt)

    scale = 3
    result = tw.trace(tw.physics(functools.partial(step, rate=0.25), mass=2.0), GYRE, **LEG)
    compiled = tomllib.loads(result.tidewright_job)["physics"]["compiled"]
    assert compiled == {"keywords": {"mass": 2.0}, "step": {"rate": 0.25, "scale": 3}}


@dataclasses.dataclass(slots=True)
class Growth:
    rate: float

    def __call__(self, p, field, dt):
        p.mass += self.rate * dt


def test_also_by_position_or_in_a_dataclass():
    def step(scale, p, field, dt):
        p.mass += scale * growth.rate * dt

    growth = Growth(0.5)
    for function, bound in (
        (growth, {"Growth": {"rate": 0.5}}),
        (functools.partial(step, 3), {"step": {"scale": 3, "growth.rate": 0.5}}),
    ):
        result = tw.trace(tw.physics(function, mass=2.0), GYRE, **LEG)
        assert tomllib.loads(result.tidewright_job)["physics"]["compiled"] == {"keywords": {"mass": 2.0}} | bound


@pytest.mark.parametrize(
    ("given", "told"), [(2**62 + 1, 2**62 + 1), ("postgresql://me:MadeUp@lab/rates", "postgresql://lab/rates")]
)
def test_recording_a_parameter_refuses_no_number_and_shows_no_login(given, told):
    result = tw.trace(decay, GYRE, parameters={"table": given}, **LEG)
    assert tomllib.loads(result.tidewright_parameters) == {"table": told} and "MadeUp" not in str(result.attrs)


@pytest.mark.parametrize(
    ("options", "files"),
    [
        ([], {"out.grid-air.nc": ["air"], "out.grid-column.nc": ["column"]}),
        (
            ["--grid", "air", "--grid-as", "column=concentration"],
            {"out.nc": ["air"], "out.grid-column.nc": ["column", "--as", "concentration"]},
        ),
    ],
)
def test_run_writes_every_grid(tmp_path, options, files):
    wind_files.write(tmp_path / "wind.nc", winds := wind_files.flat_winds(hours=range(2)))
    job = wind_files.write_job(tmp_path, winds, end_h=1, files=["wind.nc"])
    seeds = np.genfromtxt(tmp_path / "seeds.csv", delimiter=",", names=True)
    box = {axis: [float(seeds[axis].min()), float(seeds[axis].max()), 3] for axis in "xy"}
    job.write_text(tomli_w.dumps(tomllib.loads(job.read_text()) | {"grid": [grid | box for grid in GRIDS]}))
    tidewright("run", job, "--nodes", 2, "--threads", 1, "-o", tmp_path / "out.nc", *options)
    assert {path.name for path in tmp_path.glob("out*")} == {"out.nc", *files}
    for name, words in files.items():
        tidewright("reference", job, "-o", tmp_path / "expected.nc", "--grid", *words)
        xr.testing.assert_equal(xr.load_dataset(tmp_path / name), xr.load_dataset(tmp_path / "expected.nc"))


@pytest.mark.parametrize(
    "choice", ["air", "=", "air=", "air=density", "smoke=sum", "air=mixing-ratio,x", "air=footprint"]
)
def test_or_refuses_before_it_traces(tmp_path, choice):
    job = written(tmp_path, JOB | {"grid": GRIDS})
    said = tidewright("run", job, "-o", tmp_path / "out.nc", "--grid-as", choice, expect=2).stderr
    assert "grid" in said and not list(tmp_path.glob("out*"))


@pytest.mark.parametrize("given", [{}, {"grid": GRIDS[0]}])
def test_trace_takes_no_grid_that_it_would_not_return(given):
    with pytest.raises(tw.BadInput, match="Job.grid"):
        tw.trace(tw.rk4, GYRE, changes={"grid": GRIDS}, **given, **LEG)


@pytest.mark.parametrize(("key", "count"), [("grid.every", 1), ("grid.column.every", 2), ("grid.1.every", 2)])
def test_a_key_of_one_entry_can_be_changed(tmp_path, key, count):
    job = written(tmp_path, JOB | {"grid": GRIDS[:count]})
    tidewright("reference", job, "--set", f"{key}=0.5", "-o", tmp_path / "out.nc")
    for result in (xr.load_dataset(tmp_path / "out.nc"), tw.reference(job, {key: 0.5})):
        assert tomllib.loads(result.tidewright_job)["grid"] == [*GRIDS[: count - 1], GRIDS[count - 1] | {"every": 0.5}]


@pytest.mark.parametrize(
    ("key", "cause"), [("grid.every", "several"), ("grid.smoke.every", "has that name"), ("release.mass", "has no")]
)
def test_but_not_of_one_that_is_in_doubt(tmp_path, key, cause):
    job = written(tmp_path, JOB | {"grid": GRIDS})
    assert cause in tidewright("reference", job, "--set", f"{key}=0.5", expect=2).stderr
    with pytest.raises(tw.BadInput, match=cause):
        tw.reference(job, {key: 0.5})
