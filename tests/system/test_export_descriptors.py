"""A node that is short of descriptors keeps them for serving results, and leaves the writing to others."""

import os
import resource

import xarray as xr
from harness import write_job


def leave_few(pid):
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) + 12,) * 2)


def test_a_parallel_export_passes_over_such_nodes_or_says_that_all_are(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = cluster.trace(write_job(tmp_path, particles={"count": 20_000}))
    for pid in cluster.pids()[1:]:
        leave_few(pid)
    cluster("export", job_id, "-o", tmp_path / "a.zarr", "--parallel")
    with xr.open_dataset(tmp_path / "a.zarr") as written:
        assert written.tidewright_digest == cluster.status(job_id)["digest"]

    leave_few(cluster.pid(0))
    assert "`ulimit -n`" in cluster("export", job_id, "-o", tmp_path / "b.zarr", "--parallel", expect=1).stderr
    cluster("export", job_id, "-o", tmp_path / "b.zarr")
