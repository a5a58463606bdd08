"""A job stands on the disks that hold its results: without etcd's, and without its wind."""

import os
import shutil
import signal

import golden
import numpy as np
import wind_files
from harness import Reference, tidewright, until, write_job
from test_grids import smoke_job
from test_grids_cluster import digest


def lose_etcd(cluster):
    cluster.down()
    for member in cluster.folder.glob("etcd/*"):
        shutil.rmtree(member)
    cluster.up()


def test_jobs_come_back_to_a_new_etcd_as_they_were(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job, with_grid = write_job(tmp_path), smoke_job(tmp_path)
    done, summed, deleted = cluster.trace(job), cluster.trace(with_grid), cluster.trace(job)
    cancelled = cluster.submit(job, "--set=time.end=10000.0", "--set=time.record_every=100.0", "--set=particles.count=100000")
    cluster("cancel", cancelled)
    cluster("delete", deleted)
    lose_etcd(cluster)

    assert cluster.wait(done)["digest"] == Reference(job).digest
    assert cluster.read(done) == Reference(job).csv
    cluster.wait(summed)
    cluster("verify", summed)
    grids = [digest(cluster, "export", summed, out=tmp_path / "a.nc"), digest(tidewright, "reference", with_grid, out=tmp_path / "b.nc")]
    assert grids[0] == grids[1]
    assert cluster.status(cancelled)["state"] == "cancelled"
    assert "there is no job" in cluster("status", deleted, expect=2).stderr
    assert {each["id"] for each in cluster.status()["jobs"]} == {done, summed, cancelled}
    cluster("delete", done)
    until(lambda: not list(cluster.folder.glob(f"nodes/*/data/{done}*")), "its files are gone")


def test_the_jobs_of_an_older_version_get_their_deeds(start_cluster, tmp_path):
    cluster = start_cluster(2)
    told = golden.restore(golden.ARCHIVES / "0.4.0.tar.xz", cluster, tmp_path)
    for job_id in told:
        cluster.wait(job_id)
    lose_etcd(cluster)
    for job_id in told:
        cluster.wait(job_id)
    assert golden.told(cluster) == told


def test_a_done_job_is_read_without_etcd_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = cluster.trace(job := write_job(tmp_path))
    cluster.down()
    cluster.up().wait(job_id)
    for pid in cluster.etcd_pids():
        os.kill(pid, signal.SIGKILL)
    assert cluster.read(job_id) == Reference(job).csv


def test_results_that_are_traced_again_from_changed_wind_are_not_served(start_cluster, tmp_path):
    winds, file = wind_files.globe_winds(), tmp_path / "a.nc"
    wind_files.write(file, winds)
    job = wind_files.write_job(tmp_path, winds)
    cluster, truth = start_cluster(2), Reference(job)
    job_id = cluster.trace(job)
    cluster.down()

    # The wind changes, and keeps its size and its time. The results are out of sight.
    before = file.stat()
    winds.values["u"] *= np.float32(1.01)
    wind_files.write(tmp_path / "changed", winds)
    with file.open("r+b") as same:
        same.write((tmp_path / "changed").read_bytes())
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert file.stat().st_size == before.st_size
    chunks = list(cluster.folder.glob("nodes/*/data/*.chunks"))
    for path in chunks:
        path.rename(path.with_suffix(".away"))
    cluster.up()
    until(lambda: "differ from those that were confirmed" in cluster.status(job_id)["reason"], "the repair is refused")
    status = cluster.status(job_id)
    assert (status["state"], status["digest"]) == ("repairing", truth.digest)
    assert not list(cluster.folder.glob("nodes/*/data/*.chunks"))

    for path in chunks:
        path.with_suffix(".away").rename(path)
    assert cluster.wait(job_id)["digest"] == truth.digest
    assert cluster.read(job_id) == truth.csv
