"""Exports hold what `read` prints, and the tools that scientists use accept them as they are."""

import io
import os
import signal
import subprocess

import numpy as np
import pandas as pd
import pytest
import trajan  # noqa: F401 - it adds .traj to datasets
import xarray as xr
from compliance_checker.suite import CheckSuite
from harness import BINARY, GatedJob, Reference, tidewright, until, write_drifters, write_job
from sphere_job import write_sphere_job

FORMATS = ["nc", "zarr"]


def assert_holds(path, csv):
    printed = pd.read_csv(io.StringIO(csv), dtype=str)
    with xr.open_dataset(path, decode_times=False, mask_and_scale=False) as dataset:
        used = ~np.isnan(dataset.time.values)
        assert (used[:, :-1] >= used[:, 1:]).all(), "padding only follows the records"
        for name in printed:
            stored = dataset[name].broadcast_like(dataset.time).values[used]
            np.testing.assert_array_equal(stored, printed[name].to_numpy().astype(stored.dtype), name)


@pytest.fixture(scope="module")
def jobs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("jobs")
    return {"gyre": write_job(folder), "drifters": write_drifters(folder), "sphere": write_sphere_job(folder)}


@pytest.fixture(scope="module")
def exports(jobs, tmp_path_factory):
    folder = tmp_path_factory.mktemp("exports")
    paths = {(name, format): folder / f"{name}.{format}" for name in jobs for format in FORMATS}
    for (name, _), path in paths.items():
        tidewright("reference", jobs[name], "-o", path)
    return paths


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("name", ["gyre", "drifters", "sphere"])
def test_records_and_provenance(jobs, exports, name, format):
    reference = Reference(jobs[name])
    assert_holds(exports[name, format], reference.csv)
    with xr.open_dataset(exports[name, format]) as dataset:
        assert dataset.time.dims == ("trajectory", "obs")
        assert dataset.tidewright_complete == 1
        assert dataset.tidewright_digest == reference.digest
        assert dataset.tidewright_job == jobs[name].read_text()
        assert dataset.tidewright_version == tidewright("--version").stdout.strip()
        assert ("TIDEWRIGHT_PHYSICS" if name != "gyre" else "rk4") in dataset.tidewright_physics


@pytest.mark.parametrize("format", FORMATS)
def test_xarray_decodes_it(exports, format):
    with xr.open_dataset(exports["sphere", format]) as dataset:
        assert dataset.time[1, 0] == np.datetime64("2020-01-01T04:30")
        assert dataset.time[2, 4] == np.datetime64("2020-01-01T10:30")
        assert dataset.time[2, -1].isnull() and dataset.lon[2, -1].isnull() and dataset.steps[2, -1].isnull()
        assert (dataset.z.units, dataset.z.positive, dataset.temperature.units) == ("hPa", "down", "K")
        meaning = dict(zip(dataset.status.flag_values, dataset.status.flag_meanings.split()))
        assert [meaning[flag] for flag in dataset.status.values[1:3]] == ["reached_end", "stopped"]
        assert dataset.ensemble_member.values.tolist() == [0] * 200 + [1] * 200


@pytest.mark.parametrize("format", FORMATS)
def test_trajan_takes_it(exports, format):
    with xr.open_dataset(exports["sphere", format]) as dataset:
        some = dataset.isel(trajectory=slice(8))
        assert 5 < float(some.traj.speed().median()) < 45
        assert (some.traj.length() > 100e3).all()
        assert some.traj.gridtime("6h").sizes["trajectory"] == 8
    with xr.open_dataset(exports["gyre", format]) as dataset:
        assert dataset.traj.tx.name == "x" and dataset.traj.ty.name == "y"


@pytest.mark.parametrize("name", ["gyre", "drifters", "sphere"])
def test_the_cf_checker_passes_it(exports, name):
    suite = CheckSuite()
    suite.load_all_available_checkers()
    with suite.load_dataset(str(exports[name, "nc"])) as dataset:
        results, crashes = suite.run_all(dataset, ["cf:1.11"])["cf:1.11"]
    assert len(results) > 10 and not crashes
    assert [message for result in results if result.value[0] < result.value[1] for message in result.msgs] == []


def test_zarr_says_all_that_netcdf_says(exports):
    with xr.open_dataset(exports["sphere", "nc"]) as one, xr.open_dataset(exports["sphere", "zarr"]) as other:
        other.attrs["history"] = one.history
        xr.testing.assert_identical(one, other)


@pytest.mark.parametrize("format", FORMATS)
def test_from_a_cluster(cluster, jobs, tmp_path, format):
    job_id, out = cluster.trace(jobs["sphere"]), tmp_path / f"out.{format}"
    cluster("export", job_id, "-o", out)
    assert_holds(out, Reference(jobs["sphere"]).csv)
    cluster("export", job_id, "-o", out, "--ids", "190:230")
    assert_holds(out, Reference(jobs["sphere"], "--ids", "190:230").csv)


def test_an_unfinished_job_needs_partial(cluster, tmp_path):
    job_id, out = GatedJob(tmp_path).start(cluster), tmp_path / "out.nc"
    assert "--partial" in cluster("export", job_id, "-o", out, expect=1).stderr
    assert not out.exists()
    cluster("export", job_id, "-o", out, "--partial")
    cluster("cancel", job_id)
    with xr.open_dataset(out) as dataset:
        assert dataset.tidewright_complete == 0 and (dataset.status == 0).all()
        assert dataset.x[:, :4].notnull().all() and dataset.x[:, -1].isnull().all()


def write_large_job(folder):
    """Its export has twelve blocks."""
    return write_job(folder, particles={"count": 30000}, time={"record_every": 0.01})


@pytest.mark.parametrize("format", FORMATS)
def test_a_killed_export_never_looks_complete(tmp_path, format):
    file, out = write_large_job(tmp_path), tmp_path / f"out.{format}"
    with subprocess.Popen([BINARY, "reference", file, "--set", "particles.count=3000000", "-o", out]) as export:
        until(lambda: any(tmp_path.glob("out.*/content")), "the export has begun")
        export.kill()
    assert not out.exists()
    tidewright("reference", file, "--ids", "0:10", "-o", out)
    assert list(tmp_path.glob("out.*")) == [out]


def test_nodes_write_zarr_in_parallel_though_one_is_paused(start_cluster, tmp_path):
    cluster = start_cluster(4)
    job_id = cluster.trace(write_large_job(tmp_path))
    cluster("export", job_id, "-o", tmp_path / "serial.nc")
    os.kill(cluster.pid(3), signal.SIGSTOP)
    cluster("export", job_id, "-o", "parallel.zarr", "--parallel", cwd=tmp_path)
    with xr.open_dataset(tmp_path / "serial.nc") as one, xr.open_dataset(tmp_path / "parallel.zarr") as other:
        xr.testing.assert_equal(one, other)
        assert (other.tidewright_complete, other.tidewright_digest) == (1, cluster.status(job_id)["digest"])
