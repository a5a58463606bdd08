"""A done job's export does not wait for the file system of its wind."""

import subprocess
from pathlib import Path

import wind_files
import xarray as xr


def test_an_export_replaces_an_earlier_one_while_the_winds_folder_hangs(tmp_path, cluster):
    shim, out = tmp_path / "hung.so", tmp_path / "out.nc"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("hung_folders.c"), "-ldl"], check=True
    )
    hung = {"LD_PRELOAD": str(shim)}
    winds, files = wind_files.flat_winds(hours=range(8)), ["hangs/early.nc", "late.nc"]
    (tmp_path / "hangs").mkdir()
    for name, records in zip(files, (slice(0, 2), slice(2, 8)), strict=True):
        wind_files.write(tmp_path / name, winds, records=records)
    job = cluster.trace(wind_files.write_job(tmp_path, winds, end_h=1, files=[files]))
    cluster("export", job, "--ids", "0:2", "-o", out)
    cluster("export", job, "--ids", "0:1", "-o", out, env=hung)
    assert xr.load_dataset(out).sizes["trajectory"] == 1
    assert "own input" in cluster("export", job, "-o", tmp_path / "late.nc", env=hung, expect=2).stderr
