"""Grids within the limits are taken and summed, whichever nodes are there at `submit`."""

import os
import signal

from harness import tidewright, until, write_job
from test_grids_cluster import digest


def test_the_most_grids_with_the_longest_axes(cluster, tmp_path):
    job = write_job(tmp_path, particles={"count": 10})
    grids = (f'[[grid]]\nname = "g{n}"\nx = [0.{n}1, 2, 50000]\ny = [0, 1, 3]\n' for n in range(32))
    job.write_text(job.read_text() + "".join(grids))
    exported = digest(cluster, "export", cluster.trace(job), grid="g31", out=tmp_path / "a.nc")
    assert exported == digest(tidewright, "reference", job, grid="g31", out=tmp_path / "b.nc")


def test_a_node_that_is_away_at_submit_leaves_a_grid_its_parts(start_cluster, tmp_path):
    """Nearly each of 4.4 million steps is in a cell of its own, which is too many for the four parts of two nodes."""
    job = write_job(
        tmp_path, particles={"count": 44_000}, time={"end": 1.0, "record_every": 1.0}, tuning={"leg_steps": 100}
    )
    job.write_text(job.read_text() + '[[grid]]\nname = "g"\nx = [0, 2, 2000]\ny = [0, 1, 1000]\nevery = 0.01\n')
    cluster = start_cluster(3, particle_memory="64MiB")
    os.kill(cluster.pid(2), signal.SIGSTOP)
    try:
        until(lambda: [node["standing"] for node in cluster.status()["nodes"]].count("absent") == 1, "it is missed")
        job_id = cluster.submit(job)
    finally:
        os.kill(cluster.pid(2), signal.SIGCONT)
    assert cluster.wait(job_id)["steps"] == 4_400_000
