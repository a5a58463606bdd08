"""Keeps the whole folder of a local cluster, for test_golden_folder.py. At each release, run

    build/venv/bin/python tests/system/golden_folder.py

and commit the archive. Beyond what golden.py keeps, it has etcd's own files, a grid, seed files and an unfinished job.
From 0.11.0 on, it also has packed results, a job with three copies, a cancelled job and a deleted one.
etcd's folders are bound to the cluster's keys, so those are kept too. They are no secret: open it only in a network of its own.
"""

import json
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import golden
import tomli_w
import wind_files
import xarray as xr
from harness import Cluster, GatedJob, tidewright, write_job

ARCHIVES = golden.ARCHIVES / "folders"
GRID = {"name": "residence", "x": [0, 2, 8], "y": [0, 1, 4], "every": 1.0}
LEFT_OUT = ["*log", "pid", "reserve", "*.tmp"]  # each is made again at a start


def with_seed_file(job: Path, count: int, **sections: object) -> Path:
    seeds = job.with_suffix(".csv")
    seeds.write_text("x,y,z\n" + "".join(f"{0.1 + 0.8 * i / count},0.4,0\n" for i in range(count)))
    job.write_text(tomli_w.dumps(tomllib.loads(job.read_text()) | {"particles": {"file": seeds.name}} | sections))
    return job


def grid_of(cluster: Cluster, job_id: str, scratch: Path) -> list[float]:
    (scratch / "grid.nc").unlink(missing_ok=True)
    cluster("export", job_id, "--grid", GRID["name"], "-o", scratch / "grid.nc")
    with xr.open_dataset(scratch / "grid.nc") as dataset:
        return list(dataset[GRID["name"]].values.ravel().tolist())


def make(archive: Path, folder: Path) -> None:
    winds = wind_files.globe_winds()
    wind_files.write(folder / "winds.nc", winds)
    gated = GatedJob(folder)
    with_seed_file(gated.file, 200, time={"start": 0.0, "end": 2.0, "step": 0.0005, "record_every": 0.25})
    cluster = Cluster(folder / "cluster").up(3, 1)
    try:
        with_grid = cluster.trace(with_seed_file(write_job(folder), 20, grid=[GRID], copies=3))
        cluster.trace(wind_files.write_job(folder, winds))
        deleted = cluster.trace(write_job(folder, name="deleted"))
        cluster("delete", deleted)
        done = golden.told(cluster)
        grid = {"job": with_grid, "values": grid_of(cluster, with_grid, folder)}
        stopped = gated.start(cluster)
        cluster("cancel", stopped)
        cancelled = {"job": stopped, "prefixes": cluster.read(stopped)}
        begun = gated.start(cluster)
        unfinished = {"job": begun, "prefixes": cluster.read(begun)}
    finally:
        cluster.down()
    unfinished["whole"] = gated.reference().csv
    contents = {"done": done, "grid": grid, "unfinished": unfinished, "cancelled": cancelled, "deleted": deleted}
    (folder / "contents.json").write_text(json.dumps(contents))
    left_out = [f"--exclude={pattern}" for pattern in LEFT_OUT]
    subprocess.run(["tar", *left_out, "-cJf", archive, "-C", folder, "contents.json", "cluster"], check=True)


def restore(archive: Path, folder: Path) -> tuple[Cluster, dict[str, Any]]:
    """The cluster, not yet up, and what its clients were told. It listens on the ports that it had."""
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", folder], check=True)
    return Cluster(folder / "cluster"), json.loads((folder / "contents.json").read_text())


if __name__ == "__main__":
    ARCHIVES.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="golden-") as name:
        make(ARCHIVES / f"{tidewright('--version').stdout.strip()}.tar.xz", Path(name))
