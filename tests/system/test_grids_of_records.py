"""A grid that the nodes make from a job's stored records."""

import os
import signal

import numpy as np
import pytest
import stored_jobs
import tidewright as tw
import tomli_w
import xarray as xr
from python_fields import globe
from stored_jobs import exported, records

GRID = {
    "x": [0, 1, 7],
    "y": [0.2, 0.9, 5],
    "z": [0, 0.4, 1],
    "every": 0.5,
    "weight": "mass",
    "class": "kind",
    "classes": 3,
}


@pytest.fixture(scope="module")
def jobs(cluster, tmp_path_factory):
    return stored_jobs.trace_all(cluster, tmp_path_factory.mktemp("jobs"))


@pytest.mark.parametrize("name", ["timed", "backward", "continued"])
def test_each_record_counts_for_the_time_since_the_one_before(cluster, jobs, tmp_path, name):
    table = records(whole := exported(cluster, jobs[name], tmp_path / "whole.nc"))
    steps = np.rint((table.time - whole.tidewright_start).abs() / 0.01)
    places = [table.ensemble_member, steps - 0.5, table.kind, table.z, table.y, table.x]
    edges = [range(4), range(0, 201, 50), range(4), GRID["z"], np.linspace(0.2, 0.9, 6), np.linspace(0, 1, 8)]
    weights = table.mass * table.groupby("trajectory").time.diff().abs().fillna(0)
    expected = np.histogramdd(places, edges, weights=weights)[0][:, :: -1 if name == "backward" else 1]
    found = tw.Cluster(cluster.file).job(jobs[name]).grid("late", from_records=GRID)
    assert np.count_nonzero(expected) > 500
    np.testing.assert_allclose(found.late, expected, rtol=1e-12)
    np.testing.assert_allclose(found.late_mean, expected.mean(axis=0), rtol=1e-12)
    np.testing.assert_allclose(found.late_spread, expected.std(axis=0), atol=1e-11)


def test_its_bits_do_not_depend_on_the_nodes_or_the_chunks(cluster, jobs, start_cluster, tmp_path):
    (file := tmp_path / "grids.toml").write_text(tomli_w.dumps({"grid": [GRID | {"name": "a"}, GRID | {"name": "b"}]}))
    other = start_cluster(4)
    again = other.trace(
        stored_jobs.write(tmp_path, "timed", particles={"release": [0.0, 2.0]}, tuning={"leg_steps": 7})
    )
    options = ["--grid", "b", "--from-records", file, "-o", tmp_path / "a.zarr", "--overwrite"]
    digest = cluster("export", jobs["timed"], *options).stderr
    assert digest.startswith("digest ") and other("export", again, *options).stderr == digest
    os.kill(other.pid(3), signal.SIGKILL)
    assert other("export", again, *options).stderr == digest


def test_with_a_record_at_every_step_it_has_the_bits_of_the_jobs_own_grid(cluster, tmp_path):
    globe(v=(3.0, "m/s")).to_netcdf(tmp_path / "a.nc")
    grid = {"x": [150, 250, 20], "y": [-90, 90, 9], "z": [300, 600, 850], "every": "7h", "weight": "lat"}
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": "2d", "step": "1h", "record_every": "1h"},
        "particles": {"count": 5000, "release": ["2020-01-01", "2020-01-02"]},
        "physics": {"name": "rk4"},
        "grid": [grid | {"name": "own"}],
    }
    job = tw.Cluster(cluster.file).submit(spec).wait(progress=False)
    for quantity in ("sum", "concentration", "mixing_ratio"):
        xr.testing.assert_equal(job.grid("own", quantity, from_records=grid), job.grid("own", quantity))


def test_a_grid_that_records_cannot_give_is_refused(cluster, jobs):
    job = tw.Cluster(cluster.file).job(jobs["timed"])
    for change, message in (
        ({"every": 0.25}, "multiple of the job's time.record_every"),
        ({"vertical": "height"}, '"height", which the job did not record'),
        ({"weight": "speed"}, 'records no "speed"'),
        ({"classes": 2}, "trajectory 2 gives the grid the class 2"),
        ({"x": [1, 0, 5]}, "with from below to"),
    ):
        with pytest.raises(tw.BadInput, match=message):
            job.grid("late", from_records=GRID | change)
