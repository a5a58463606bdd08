"""tw.trace: what it takes, what it says, and what it leaves behind."""

import datetime as dt
import os
import signal
import subprocess
import sys
from pathlib import Path

import cftime
import nbclient
import nbformat
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import BINARY, PATIENCE_S, ROOT, command_line, until

RUN = {"runtime": "2d", "step": "1h", "progress": False}
PLACE = {"x": [1000.0, 2000.0], "y": 500.0}


@pytest.fixture
def field():
    """The wind is 0.01 m/s along x on the first day, and grows by that each day."""
    metres = {"units": "m"}
    axes = {
        "time": pd.date_range("2020-01-01", periods=4),
        "y": ("y", np.linspace(0, 1000, 11), metres),
        "x": ("x", np.linspace(0, 10000, 21), metres),
    }
    u = 0.01 * np.arange(1, 5)[:, None, None] * np.ones((11, 21))
    variables = {"u": (u, "m/s"), "v": (0 * u, "m/s"), "heat": (100 * u, "K")}
    return xr.Dataset(
        {name: (tuple(axes), values, {"units": units}) for name, (values, units) in variables.items()}, axes
    )


@tw.physics(mass=1.0, heat=0.0)
def carry(p, field, dt):
    tw.rk4(p, field, dt)
    p.heat += field.heat(p) * p.mass


def travelled(dataset):
    return (dataset.x[:, -1] - dataset.x[:, 0]).values


def test_every_form_of_a_field_gives_the_same(field, tmp_path, cluster):
    expected = tw.trace(carry, field, **PLACE, **RUN)
    np.testing.assert_allclose(travelled(expected), 0.02 * 2 * 86400, rtol=1e-6)
    files = [tmp_path / f"day[{day}].nc" for day in range(4)]
    for day, file in enumerate(files):
        field.isel(time=[day]).to_netcdf(file)
    field.to_zarr(tmp_path / "all.zarr", consolidated=False)
    for form in (files, str(tmp_path / "day*.nc"), tmp_path / "all.zarr", field.transpose("x", "time", "y")):
        assert tw.trace(carry, form, **PLACE, **RUN).tidewright_digest == expected.tidewright_digest
    xr.testing.assert_equal(tw.trace(carry, field, **PLACE, **RUN, cluster=cluster.file), expected)
    for members in ([field, field], [files, files]):
        np.testing.assert_array_equal(tw.trace(carry, members, **PLACE, **RUN).heat, np.tile(expected.heat, (2, 1)))


def test_a_dataset_is_traced_as_it_is_now_and_not_as_its_file_has_it(field, tmp_path):
    packing = {"dtype": "int16", "scale_factor": 2e-6, "_FillValue": -32768}
    field.u.attrs["valid_range"] = np.array([4000, 30000], "int16")
    field.to_netcdf(tmp_path / "packed.nc", encoding={"u": packing})
    opened = xr.load_dataset(tmp_path / "packed.nc")
    opened.u.values *= -4
    result = tw.trace(tw.rk4, opened, x=9000, y=500, **RUN | {"runtime": "1d"})
    np.testing.assert_allclose(travelled(result), -4 * 0.015 * 86400, rtol=1e-6)


def test_every_form_of_time(field):
    def ends(field=field, **times):
        return tw.trace(tw.rk4, field, **PLACE, progress=False, **times).time[0, [0, -1]].values

    second, third = pd.to_datetime(["2020-01-02", "2020-01-03"])
    for times in (
        {"start": "2020-01-02", "end": dt.date(2020, 1, 3), "step": 3600},
        {"start": field.time[1], "runtime": dt.timedelta(days=1), "step": np.timedelta64(60, "m")},
        {"start": second.tz_localize("UTC").tz_convert("Asia/Tokyo"), "end": third, "step": pd.Timedelta("1h")},
        {"time": [second, third], "runtime": field.time[1] - field.time[0], "step": "1h"},
    ):
        assert list(ends(**times)) == [second, third], times
    assert list(pd.to_datetime(ends(runtime="1d", step=dt.timedelta(hours=-1))).day) == [4, 3]
    model = field.assign_coords(time=xr.date_range("2021-02-28", periods=4, calendar="360_day", use_cftime=True))
    assert ends(model, start=cftime.Datetime360Day(2021, 2, 29), runtime="1d", step="1h")[1].day == 30


def test_seeds_go_by_name_with_their_starting_values(field, cluster):
    count = 20_000  # more than one piece of a cluster's seeds
    seeds = pd.DataFrame({"name": "a", "mass": np.arange(count) / 8, "y": 500, "x": np.linspace(0, 5000, count)})
    here = tw.trace(carry, field, seeds, heat=7, **RUN)
    np.testing.assert_array_equal(
        here[["x", "y", "mass"]].isel(obs=0).to_pandas()[["x", "y", "mass"]], seeds[["x", "y", "mass"]]
    )
    assert (here.heat[:, 0] == 7).all()
    xr.testing.assert_equal(tw.trace(carry, field, seeds, heat=7, **RUN, cluster=cluster.file), here)
    xr.testing.assert_equal(tw.trace(carry, field, seeds, heat=7, **RUN, threads=1), here)


def test_a_physics_in_a_file_gets_its_starting_values_too(field, tmp_path):
    (tmp_path / "mine.py").write_text("import tidewright as tw\nmine = tw.physics(tw.rk4, mass=1.0)\n")
    (tmp_path / "mine.cpp").write_text(
        "#include <tidewright/atmosphere.hpp>\nTIDEWRIGHT_PHYSICS(tidewright::Atmosphere)\n"
    )
    seeds = pd.DataFrame({"x": 1000, "y": 500, "mass": np.arange(200.0)})
    for physics in (tmp_path / "mine.py", tmp_path / "mine.cpp", "atmosphere"):
        np.testing.assert_array_equal(tw.trace(physics, field, seeds, threads=2, **RUN).mass[:, 0], seeds.mass)


@pytest.mark.parametrize("form", ["export", "dataset", "job", "job, on its cluster"])
def test_going_on_from_an_earlier_job_keeps_keywords_and_gives_new_particles_their_defaults(field, tmp_path, cluster, form):
    @tw.physics(hours=0, mass=1.0, source=0)
    def count(p, field, dt):
        p.hours += 1

    day = RUN | {"runtime": "1d"}
    how = {"cluster": cluster.file} if "job" in form else {"out": tmp_path / "first.nc"} if form == "export" else {}
    with tw.trace(count, field, **PLACE, mass=[5, 6], **day, record_every="6h", **how) as first:
        earlier = tw.Cluster(cluster.file).job(first.tidewright_job) if "job" in form else how.get("out", first)
    day |= how if form == "job, on its cluster" else {}
    more = [{"name": "late", "place": [3000, 500], "mass": 7, "count": 1}]
    last = tw.trace(count, field, start="2020-01-02", continue_from=earlier, releases=more, **day).isel(obs=-1)
    assert (last.hours.values.tolist(), last.mass.values.tolist()) == ([48, 48, 24], [5, 6, 7])


def test_seeds_outside_are_dropped_only_if_asked(field):
    seeds = {"x": [-5, 1000, 20000, 3000], "y": 500, "mass": [1, 2, 3, 4]}
    with pytest.raises(tw.BadInput, match='^seeds: seed 0: -5 is outside the grid.* outside="drop"'):
        tw.trace(carry, field, seeds, **RUN)
    with pytest.warns(UserWarning, match="dropped: 2"):
        kept = tw.trace(carry, field, seeds, outside="drop", **RUN)
    assert (kept.seed.values.tolist(), kept.mass[:, 0].values.tolist()) == ([1, 3], [2, 4])


def test_the_rows_that_were_kept_leave_a_recorded_seed_alone(field):
    @tw.physics(seed=0)
    def still(p, field, dt):
        pass

    kept = tw.trace(still, field, {"x": [1000, 3000], "y": 500, "seed": [7, 9]}, outside="drop", **RUN)
    assert (kept.seed.values.tolist(), kept.recorded_seed[:, 0].values.tolist()) == ([0, 1], [7, 9])


@pytest.mark.parametrize("where", ["here", "on a cluster"])
def test_a_grid_sums_what_the_physics_carries(field, cluster, where):
    @tw.physics(mass=(1.0, "kg"), kind=0)
    def still(p, field, dt):
        p.kind = p.id % 2

    grid = {"x": [0, 3000, 2], "y": [0, 1000, 1], "weight": "mass", "class": "kind", "classes": 2}
    seeds = {"x": np.repeat([1000, 2000], 500), "y": 500, "mass": np.tile([1, 3], 500)}
    how = {"threads": 3} if where == "here" else {"cluster": cluster.file}
    result = tw.trace(still, field, seeds, grid=grid | {"quantity": "concentration"}, **how, **RUN).concentration
    np.testing.assert_allclose(result.squeeze(), np.array([[250, 250], [750, 750]]) / 1.5e6)
    assert result.units == "kg m-2"


def test_a_record_that_fails_for_a_grid_names_its_particle(field):
    @tw.physics(mass=1.0)
    def still(p, field, dt):
        p.mass += 1

    @still.record
    def _(p, field):
        assert p.id != 21 or p.mass != 5
        return {"mass": p.mass}

    with pytest.raises(tw.TidewrightError, match="particle 21"):
        tw.trace(still, field, count=100, grid={"x": [0, 3000, 2], "y": [0, 1000, 1], "weight": "mass"}, **RUN)


def test_only_a_particle_that_samples_a_fill_value_ends_on_it(field):
    @tw.physics(tries=0)
    def some_look(p, field, dt):
        p.tries += 1
        if p.id % 2 == 1 and p.tries == 5:
            assert field.heat(p) > 0

    field["heat"] = field.heat.where(field.x > 5000)
    for plain in (False, True):
        with pytest.warns(UserWarning, match="10 of 40 trajectories ended on a fill value"):
            result = tw.trace(some_look, field, x=np.repeat([1000, 9000], 20), y=500, plain=plain, **RUN)
        assert result.tries.max("obs").values.tolist() == [48, 4] * 10 + [48] * 20


@pytest.mark.parametrize(
    ("mistake", "said"),
    [
        ({"step": "7min"}, "^step: .* change runtime or step"),
        ({"step": np.timedelta64(1, "M")}, "step: .* no fixed length"),
        ({"runtime": "9d"}, "^field: .* the run's end is 2020-01-10"),
        ({"start": "2019-01-01"}, "but (start|the run's end) is 2019"),
        ({"end": "2020-01-02"}, "either `runtime` or `end`"),
        ({"grid": [{}, {}]}, "^grid: give one dict"),
        ({"grid": {"x": [0, 1, 1], "y": [0, 1, 1], "quantity": "footprint"}}, "^the grid's quantity footprint needs"),
        ({"mas": 2}, "did you mean `mass`"),
        ({"every": "1h"}, "did you mean `record_every`"),
        ({"mass": [1, 2, 3]}, "shapes differ"),
        ({"wind": ["u", "vv"]}, "wind names `vv`"),
        ({"parameters": {"rate": 1}}, "no function takes the parameter `rate`"),
        ({"time": ["2020-01-01", "2021-01-01"]}, "^seeds: seed 1: the time 2021"),
    ],
)
def test_errors_speak_of_the_arguments(field, mistake, said):
    with pytest.raises(tw.BadInput, match=said) as refusal:
        tw.trace(carry, field, **PLACE | RUN | mistake)
    assert not any(word in str(refusal.value) for word in (".toml", ".csv", ".json", "/tidewright-"))


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_trace_leaves_no_process(tmp_path, how):
    script = """import tidewright as tw
@tw.physics()
def slow(p, field, dt):
    tw.rk4(p, field, dt)
tw.trace(slow, {"source": "jet", "cells": [8, 8, 8], "interval": 1e3}, count=1000, runtime=1e6, step=1e-3, threads=2)"""
    environment = os.environ | {
        "PYTHONPATH": str(ROOT / "python"),
        "TIDEWRIGHT_BIN": str(BINARY),
        "TMPDIR": str(tmp_path),
    }

    def tracers():
        pids = [path.name for path in Path("/proc").glob("[0-9]*")]
        return [pid for pid in pids if any(word.startswith(bytes(tmp_path)) for word in command_line(pid))]

    with subprocess.Popen(
        [sys.executable, "-c", script], env=environment, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as python:
        until(tracers, "the tracer has started")
        python.send_signal(how)
        assert python.wait(PATIENCE_S) != 0
    until(lambda: not tracers(), "the tracer has ended", timeout_s=0 if how == signal.SIGINT else PATIENCE_S)
    assert how == signal.SIGKILL or not list(tmp_path.iterdir())


def test_the_notebook(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    notebook = nbformat.read(ROOT / "examples/notebook/plastic.ipynb", as_version=4)
    nbclient.NotebookClient(notebook, timeout=PATIENCE_S).execute()
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert any("image/png" in output.get("data", {}) for output in outputs)
    assert sum(output.get("text", "").count("Particle(") for output in outputs) == 3


def test_a_python_job_with_starting_values_outlives_a_node(start_cluster):
    @tw.physics(size=0.0, turns=0)
    def wander(p, field, dt):
        while p.uniform() < 0.7:
            p.turns += 1
        tw.rk4(p, field, dt)
        p.move(1e-3 * p.size * p.normal(), 0)

    cluster = start_cluster(3)
    job = {
        "field": {"source": "jet", "cells": [32, 32, 32], "interval": 0.25},
        "time": {"runtime": 10, "step": 0.005, "record_every": 1},
        "physics": wander,
    }
    seeds = pd.DataFrame(np.random.default_rng(1).uniform(size=(20_000, 4)), columns=["size", "z", "y", "x"])
    running = tw.Cluster(cluster.file).submit(job, seeds=seeds)
    os.kill(int((cluster.folder / "nodes/1/pid").read_text()), signal.SIGKILL)
    assert running.status()["state"] != "done"
    here = tw.trace(wander, job["field"], seeds, **job["time"], threads=3, progress=False)
    assert running.wait(progress=False).status()["digest"] == here.tidewright_digest
