"""A cluster's grids are the single-machine run's, bit for bit, whatever happens to its nodes."""

import os
import re
import shutil
import signal

import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright, until, write_job
from test_grids import PLAIN, WEIGHED, smoke_job

FINE = WEIGHED | {"x": [0, 1, 64], "y": [0, 1, 64]}
LONG = ["--set=particles.count=40000", "--set=time.record_every=1", "--set=tuning.leg_steps=8", "--set=tuning.sum_parts=3"]


def digest(command, *arguments, out, grid="smoke"):
    done = command(*arguments, "--grid", grid, "-o", out)
    return re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1]


@pytest.mark.parametrize("tuning", [[], ["leg_steps=7", "shard_size=130", "sum_parts=5", "brick=[9,5,7]", "teams=1"]])
def test_it_equals_the_reference(cluster, tmp_path, tuning):
    job = smoke_job(tmp_path)
    job_id = cluster.trace(job, *(f"--set=tuning.{key}" for key in tuning))
    for grid in ("residence", "smoke"):
        ours, theirs = tmp_path / f"{grid}.nc", tmp_path / f"{grid}-reference.nc"
        assert digest(cluster, "export", job_id, out=ours, grid=grid) == digest(tidewright, "reference", job, out=theirs, grid=grid)
        xr.testing.assert_equal(xr.open_dataset(ours), xr.open_dataset(theirs))
    cluster("verify", job_id)
    assert "residence" in cluster("export", job_id, "--grid", "soot", "-o", tmp_path / "a.nc", expect=2).stderr


def test_from_python_and_run(cluster, tmp_path):
    job = smoke_job(tmp_path, [PLAIN])
    expected = tw.reference_grid(job, "residence", "concentration", member=1)
    xr.testing.assert_equal(tw.Cluster(cluster.file).submit(job).wait(progress=False).grid("residence", "concentration", member=1), expected)
    tidewright("run", job, "--nodes=2", "--threads=2", "--grid=residence", "--as=concentration", "--member=1", "-o", tmp_path / "a.nc")
    xr.testing.assert_equal(tw.open_dataset(tmp_path / "a.nc"), expected)


def test_a_weight_that_would_overflow_fails_the_job(cluster, tmp_path):
    job_id = cluster.submit(smoke_job(tmp_path, parameters={"scale": 1e290}))
    assert "overflow" in cluster("wait", job_id, expect=1).stderr
    assert "not done" in cluster("export", job_id, "--grid", "smoke", "-o", tmp_path / "a.nc", expect=1).stderr


def test_a_sum_shard_with_too_many_cells_fails_the_job_and_its_remedy_works(start_cluster, tmp_path):
    """Nearly each of 1.3 million steps is in a cell of its own, and all are in one leg."""
    job = write_job(tmp_path, particles={"count": 13_000}, time={"end": 1.0}, tuning={"leg_steps": 100})
    job.write_text(job.read_text() + '[[grid]]\nname = "g"\nx = [0, 2, 2000]\ny = [0, 1, 1000]\nevery = 0.1\n')
    cluster = start_cluster(2)
    job_id = cluster.submit(job, "--set=tuning.sum_parts=1")
    assert "tuning.sum_parts" in cluster("wait", job_id, expect=1).stderr
    assert "not done" in cluster("export", job_id, "--grid", "g", "-o", tmp_path / "a.nc", expect=1).stderr
    assert cluster.wait(cluster.submit(job, "--set=tuning.sum_parts=2"))["state"] == "done"


def test_nodes_are_lost_and_then_their_disks(start_cluster, tmp_path):
    job = smoke_job(tmp_path, [FINE], parameters={"gate": str(tmp_path / "gate")})
    cluster = start_cluster(5)
    job_id = cluster.submit(job, *LONG)

    def reach(share):
        assert until(lambda: (done := cluster.status(job_id)["share_done"]) > share and done, f"{share} is done") < 1

    reach(0.05)
    os.kill(cluster.pid(1), signal.SIGKILL)
    os.kill(cluster.pid(3), signal.SIGSTOP)
    reach(0.4)
    (tmp_path / "gate").touch()
    os.kill(cluster.pid(3), signal.SIGCONT)
    cluster.wait(job_id)
    expected = digest(tidewright, "reference", job, "--fast", "--threads=2", *LONG, out=tmp_path / "reference.nc")
    assert digest(cluster, "export", job_id, out=tmp_path / "first.nc") == expected

    cluster.down()
    for node in (0, 2, 3, 4):
        shutil.rmtree(cluster.node_folder(node) / "data")
    cluster.up()
    until(lambda: cluster("verify", job_id, expect=None).returncode == 0, "all is made again")
    assert digest(cluster, "export", job_id, out=tmp_path / "second.nc") == expected
