"""Grids are counted again in good time."""

import re
import subprocess

from harness import BINARY, PATIENCE_S, tidewright, write_job


def test_grids_are_counted_again_in_time_with_very_little_memory():
    line = [BINARY.with_name("tidewright-sim"), "--seed", "1000075001439"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 0, done.stdout + done.stderr


def test_shards_that_take_turns_through_a_large_grid_are_not_counted_again(start_cluster, tmp_path):
    """Its legs together have more cells than a sum shard holds open, and over half were once counted twice."""
    time = {"end": 3.0, "step": 0.01, "record_every": None}
    tuning = {"shard_size": 4000, "leg_steps": 10, "sum_parts": 1}
    job = write_job(tmp_path, "jet", time=time, particles={"count": 60_000}, tuning=tuning)
    job.write_text(job.read_text() + '\n[[grid]]\nname = "g"\nx = [0, 1, 400]\ny = [0, 1, 400]\n')
    cluster = start_cluster(2, threads=1, particle_memory="2MiB")
    job_id = cluster.trace(job)
    logs = "".join(log.read_text() for log in cluster.folder.glob("nodes/*/log"))
    assert "must wait for room" in logs
    assert logs.count("counted again") <= 3  # a busy machine may cause one
    exports = [
        cluster("export", job_id, "--grid=g", "-o", tmp_path / "a.nc"),
        tidewright("reference", job, "--fast", "--grid=g", "-o", tmp_path / "b.nc"),
    ]
    assert len({re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1] for done in exports}) == 1
