"""Parquet exports hold what NetCDF ones do, as DuckDB and polars read them."""

import os
import subprocess
import sys

import duckdb
import numpy as np
import polars as pl
import pyarrow.parquet as pq
import pytest
import stored_jobs
import tidewright as tw
import xarray as xr
from harness import BINARY, tidewright, write_job
from python_fields import box, globe
from stored_jobs import assert_same, exported, records


def in_utc(table):
    """This fails for a time that has no zone."""
    return table.assign(time=table.time.dt.tz_convert(None)) if table.time.dtype.kind == "M" else table


def table_in(path):
    table = in_utc(duckdb.read_parquet(str(path)).df())
    assert_same(in_utc(pl.read_parquet(path).to_pandas()), table)
    return table


@pytest.fixture(scope="module")
def job_id(cluster, tmp_path_factory):
    return cluster.trace(stored_jobs.write(tmp_path_factory.mktemp("job"), "timed", particles={"release": [0.0, 2.0]}))


@pytest.mark.parametrize("options", ["", "--time 0.5/0.7 --variables mass --members 1", "--where False"])
def test_it_has_a_row_for_each_record(cluster, job_id, tmp_path, options):
    dense = exported(cluster, job_id, tmp_path / "a.nc", *options.split())
    cluster("export", job_id, "-o", out := tmp_path / "a.parquet", *options.split())
    assert_same(table_in(out), records(dense))
    assert pq.read_metadata(out).metadata[b"tidewright_digest"].decode() == dense.tidewright_digest
    assert pq.read_schema(out).field("mass").metadata[b"units"] == b"kg"


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_times_are_timestamps_unless_the_calendar_is_a_models(cluster, tmp_path, calendar):
    box(xr.date_range("1969-12-31", periods=4, calendar=calendar)).to_netcdf(tmp_path / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": 0.2, "step": 0.1, "record_every": 0.1},
        "physics": {"name": "rk4"},
    }
    job = tw.Cluster(cluster.file).submit(spec, seeds=[[5e5, 5e5, 50]]).wait(progress=False)
    start, step = (np.datetime64("1969-12-31"), np.timedelta64(100, "ms")) if calendar == "standard" else (-86400, 0.1)
    np.testing.assert_array_equal(table_in(job.export(tmp_path / "a.parquet")).time, start + step * np.arange(3))
    if calendar == "standard":
        tokyo = duckdb.connect(config={"autoinstall_known_extensions": False}).execute("SET TimeZone = 'Asia/Tokyo'")
        question = f"SELECT count(*) FROM '{tmp_path}/a.parquet' WHERE time = TIMESTAMPTZ '1969-12-31 00:00:00+00'"
        assert tokyo.execute(question).fetchone() == (1,)


def test_a_grid_has_a_row_for_each_cell_that_is_not_zero(cluster, tmp_path):
    for member, speed in enumerate((3.0, -2.0)):
        globe(v=(speed, "m/s")).to_netcdf(tmp_path / f"m{member}.nc")
    grid = {
        "x": [-40, 40, 20],
        "y": [0, 60, 15],
        "z": [300, 600, 850],
        "every": "10min",
        "class": "source",
        "classes": 2,
    }
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "m0.nc", tmp_path / "m1.nc"], "wind": ["u", "v"]},
        "time": {"runtime": "-2d", "step": "5min", "record_every": "10min"},
        "release": [{"name": f"{z}", "region": [[10, 20], [20, 30], [z, z]], "count": 50} for z in (500, 700)],
        "physics": {"name": "atmosphere"},
        "tuning": {"leg_steps": 281},  # bins share slices, and some span two legs
        "grid": [grid | {"name": "stay"}],
    }
    job = tw.Cluster(cluster.file).submit(spec).wait(progress=False)
    for options in ({}, {"member": 1}, {"from_records": grid}):
        cells = job.grid("stay", "footprint", **options).footprint.to_series()
        found = table_in(job.export_grid(tmp_path / "a.parquet", "stay", "footprint", overwrite=True, **options))
        assert 100 < len(found) < len(cells) / 10
        expected = cells[cells != 0].reset_index()
        expected = expected.assign(name=expected["class"].map({0: "500", 1: "700"})).astype(found.dtypes)
        assert_same(found.sort_values(list(found.columns), ignore_index=True), expected)


def test_memory_does_not_grow_with_the_records(cluster, tmp_path):
    def peak_mib(count):
        file = write_job(tmp_path, time={"record_every": 0.01}, particles={"count": count}, physics={"name": "euler"})
        command = [
            str(part)
            for part in (BINARY, "export", cluster.trace(file), "--cluster", cluster.file, "-o", tmp_path / "a.parquet")
        ]
        script = f"import os; print(os.wait4(os.posix_spawn({command}[0], {command}, os.environ), 0)[2].ru_maxrss)"
        kib = int(subprocess.check_output([sys.executable, "-c", script]))  # of it or its child, whichever is larger
        assert pq.read_metadata(tmp_path / "a.parquet").num_rows == 201 * count
        return kib / 1024

    assert peak_mib(40_000) < peak_mib(8_000) + 50  # for 275 MiB more


def test_a_failed_export_says_why_and_leaves_the_old_file(cluster, job_id, tmp_path):
    (out := tmp_path / "a.parquet").write_text("old")
    command = ["export", job_id, "-o", out, "--overwrite", "--cluster", cluster.file]
    assert "pip install numpy pyarrow" in tidewright(*command, env={"TIDEWRIGHT_PYTHON": "false"}, expect=1).stderr
    cut = subprocess.run(["prlimit", "--fsize=9999", BINARY, *command], capture_output=True, text=True, check=False)
    assert cut.returncode == 1 and "File too large" in cut.stderr and "Traceback" not in cut.stderr
    assert os.listdir(tmp_path) == ["a.parquet"] and out.read_text() == "old"
