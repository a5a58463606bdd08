"""A cluster with jobs that 0.11.0 stored, and their exports, for scripts that cannot count on having that program.

`python older_lib.py PROGRAM_OF_0_11_0` makes older_jobs.tar.xz again. It has the form of those in tests/system/golden, and no keys.
"""

import json
import sys
import tarfile
from contextlib import contextmanager
from pathlib import Path

ARCHIVE = Path(__file__).resolve().with_name("older_jobs.tar.xz")
sys.path.append(str(ARCHIVE.parents[1] / "system"))
from wind_lib import *

os.environ |= {
    "TIDEWRIGHT_BIN": PROGRAM,
    "TIDEWRIGHT_CLUSTER": str(HOME / "cluster/cluster.toml"),
    "TIDEWRIGHT_PYTHON": sys.executable,
    "PYTHONPATH": str(Path(PROGRAM).parents[2] / "python"),
}
import golden
from harness import Cluster


def run(*words):
    return subprocess.run([PROGRAM, *words], check=True, capture_output=True, text=True).stdout.strip()


def traced(seeds, speed=10.0, **more):
    """In a wind that is due east."""
    np.savetxt(file := new(".csv"), seeds, "%.17g", ",", header="lon,lat", comments="")
    job = {
        "field": {"files": [save(box(u=speed, v=0.0))]},
        "time": {"runtime": "1d", "step": "1h", "record_every": "12h"},
        "particles": {"file": file},
        "physics": {"name": "rk4"},
    }
    run("wait", job := run("submit", text_file(tomli_w.dumps(job | more), ".toml")))
    return job


def mixed_seeds():
    """Five ends from selection.nc, among a thousand new seeds."""
    last = xr.load_dataset("selection.nc").isel(obs=-1)
    others = np.random.default_rng(1).integers(5, 20, (1000, 2)).astype(float)
    return np.insert(others, 340, np.column_stack([last.lon, last.lat])[:5], 0)


@contextmanager
def running():
    run("up", "--dir", "cluster", "--nodes", "2", "--threads", "1", "--field-memory", "64MiB")
    try:
        yield Cluster(HOME / "cluster")
    finally:
        run("down", "--dir", "cluster")


@contextmanager
def older_jobs():
    """Their ids by name. Their exports are in the current folder."""
    with running() as cluster:
        jobs = golden.restore(ARCHIVE, cluster, HOME)
        for job in jobs.values():
            run("wait", job)
        yield jobs


def make():
    with running() as cluster:
        places = np.random.default_rng(0).uniform(5, 20, (20, 2))
        jobs = {"first": traced(places), "at rest": traced(places, speed=0.0)}
        run("export", jobs["first"], "-o", "whole.nc")
        run("export", jobs["first"], "--where", "p.y > 10", "-o", "selection.nc")
        for name in jobs:
            run("export", jobs[name], "--time", "2020-01-01T12:00/2020-01-02", "-o", f"late-{name}.nc")
        jobs["mixed"] = traced(mixed_seeds())
        entries = json.loads(golden.etcdctl(cluster, "get", "--prefix", "", "-w", "json"))["kvs"]
    Path("contents.json").write_text(json.dumps({"told": jobs, "etcd": entries}))
    with tarfile.open(ARCHIVE, "w:xz") as tar:
        for name in "contents.json", "whole.nc", "selection.nc", "late-first.nc", "late-at rest.nc":
            tar.add(name)
        for node in range(2):
            tar.add(cluster.node_folder(node) / "data", str(node))


if __name__ == "__main__":
    make()
