"""Keeps what `backup` writes, so that every later version can be made to restore it. At each release, run

    build/venv/bin/python tests/system/golden_backup.py

and commit the archive. It holds a back-up of a job with a grid and a seed file, and what clients were told.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import golden
from golden_folder import GRID, grid_of, with_seed_file
from harness import Cluster, tidewright, write_job

ARCHIVES = golden.ARCHIVES / "backups"


def make(archive: Path, folder: Path) -> None:
    cluster = Cluster(folder / "cluster").up(2, 1)
    try:
        job = cluster.trace(
            with_seed_file(write_job(folder, tuning={"leg_steps": 50, "shard_size": 8}), 20, grid=[GRID])
        )
        cluster("backup", folder / "backup")
        contents = {"done": golden.told(cluster), "grid": {"job": job, "values": grid_of(cluster, job, folder)}}
    finally:
        cluster.down()
    (folder / "contents.json").write_text(json.dumps(contents))
    subprocess.run(["tar", "-cJf", archive, "-C", folder, "contents.json", "backup"], check=True)


if __name__ == "__main__":
    ARCHIVES.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="golden-") as name:
        make(ARCHIVES / f"{tidewright('--version').stdout.strip()}.tar.xz", Path(name))
