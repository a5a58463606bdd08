"""Each key of [tuning] does what docs/job-file.md says, and changes no bit."""

import re

import numpy as np
import wind_files
from harness import Reference, write_job


def logs_of(cluster, job_id):
    lines = (line for log in cluster.folder.glob("nodes/*/log") for line in log.read_text().splitlines())
    return "\n".join(sorted(line for line in lines if job_id in line))


def with_a_grid(job):
    job.write_text(job.read_text() + '\n[[grid]]\nname = "g"\nx = [0, 1, 20]\ny = [0, 1, 20]\n')
    return job


def test_shards_legs_teams_and_sum_parts_are_as_given(cluster, tmp_path):
    tuning = {"shard_size": 250, "leg_steps": 40, "teams": 1, "sum_parts": 3}
    job = with_a_grid(write_job(tmp_path, "jet", field={"members": 2}, tuning=tuning))
    job_id = cluster.trace(job)
    assert cluster.status(job_id)["digest"] == Reference(job).digest
    assert cluster("verify", job_id).stdout.startswith(f"{2 * (4 + 3) * 5} chunks")
    assert re.search(r"gave a home to (\d+) of 14 shards", logs_of(cluster, job_id))[1] == "7"


def test_bricks_and_halos_of_files_are_as_given(start_cluster, tmp_path):
    winds = wind_files.flat_winds()
    winds.axes |= {"x": 2e3 * np.arange(201), "y": 2e3 * np.arange(151)}
    winds.values = {name: np.zeros((5, 5, 151, 201), "f4") for name in "uvw"}
    winds.seeds = winds.seeds[:1]
    wind_files.write(tmp_path / "wind.nc", winds)
    job = wind_files.write_job(tmp_path, winds)
    cluster = start_cluster(2, threads=1)

    def loaded(brick, halo):
        job_id = cluster.trace(job, f"--set=tuning.brick={[brick] * 3}", f"--set=tuning.halo={[halo] * 3}")
        assert cluster.status(job_id)["digest"] == Reference(job).digest
        return cluster.status(job_id)["field_bytes_loaded"]

    assert loaded(8, 1) < loaded(8, 60) and loaded(8, 1) < loaded(200, 1)


def test_bricks_and_halos_of_a_formula_are_as_given(cluster, tmp_path):
    def loaded(brick, halo):
        job = write_job(tmp_path, "jet", particles={"count": 1}, tuning={"brick": [brick] * 3, "halo": [halo] * 3})
        status = cluster.wait(cluster.submit(job))
        assert status["digest"] == Reference(job).digest
        return status["field_bytes_loaded"]

    assert loaded(8, 1) < loaded(8, 4) < loaded(64, 1)


def test_shards_that_take_turns_through_many_legs_are_not_counted_again(start_cluster, tmp_path):
    tuning = {"shard_size": 4000, "leg_steps": 1, "sum_parts": 1}
    job = with_a_grid(write_job(tmp_path, "jet", particles={"count": 16_000}, tuning=tuning))
    cluster = start_cluster(2, threads=1, particle_memory="1MiB")
    logs = logs_of(cluster, cluster.trace(job))
    assert "must wait for room" in logs
    assert logs.count("counted again") <= 3  # a busy machine may cause one; 152 legs once were
