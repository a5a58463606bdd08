"""A node stays within its two flags, and the overhead that docs/cluster.md states."""

import re
import subprocess
from pathlib import Path

import ocean_files
import pytest
from harness import BINARY, Reference, tidewright, until, write_job

FIELD_MIB, PARTICLE_MIB, OVERHEAD_MIB = 16, 64, 128

HEAVY = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Heavy {
  struct State { double mass[1024]; };
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) batch.state[i].mass[batch.id[i] % 1024] += batch.position[0][i];
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("mass", p.state.mass[p.id % 1024]);
  }
};
TIDEWRIGHT_PHYSICS(Heavy)
"""


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def test_jobs_whose_particles_far_outweigh_the_memory_stay_within_it(start_cluster, tmp_path):
    """Each job's States alone are 130 MB, and each is held several times while it is traced."""
    job = write_job(tmp_path, "jet", code=HEAVY, time={"end": 0.5}, particles={"count": 16_000})
    cluster = start_cluster(2, field_memory=f"{FIELD_MIB}MiB", particle_memory=f"{PARTICLE_MIB}MiB")
    job_ids = [cluster.submit(job) for _ in range(2)]
    assert {cluster.wait(job_id)["digest"] for job_id in job_ids} == {Reference(job, "--fast").digest}
    assert max(map(peak_mib, cluster.pids())) <= FIELD_MIB + PARTICLE_MIB + OVERHEAD_MIB


def test_shards_that_wait_for_room_do_not_all_hold_their_seed_rows(start_cluster, tmp_path):
    """The rows take 170 MB in memory, and a node has room for one shard's particles."""
    (tmp_path / "seeds.csv").write_text("x,y,z\n" + "0.5,0.5,0.5\n" * 100_000)
    particles = {"count": None, "file": "seeds.csv"}
    field = {"cells": [8, 8, 8], "members": 30}
    job = write_job(tmp_path, "jet", field=field, time={"end": 0.3, "record_every": None}, particles=particles, tuning={"teams": 30})
    cluster = start_cluster(2, threads=1, field_memory="4MiB", particle_memory="4MiB")
    before = max(map(peak_mib, cluster.pids()))
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job, "--fast", "-o", tmp_path / "out.nc").digest
    assert max(map(peak_mib, cluster.pids())) - before <= 60


def test_a_shard_of_wide_seed_rows_is_cut_to_fit_an_order(cluster, tmp_path):
    """As one shard, the rows would be 20 MB."""
    names = [f"c{i}" for i in range(32)]
    (tmp_path / "seeds.csv").write_text(f"x,y,z,{','.join(names)}\n" + f"0.5,0.5,0.5{',1' * 32}\n" * 70_000)
    particles = {"count": None, "file": "seeds.csv", "values": names}
    code = HEAVY.replace("1024", "1")
    job = write_job(tmp_path, "jet", code=code, time={"end": 0.1}, particles=particles, tuning={"shard_size": 70_000, "leg_steps": 1})
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job, "--fast").digest


def test_full_sum_shards_stay_within_their_memory(start_cluster, tmp_path):
    """Each node is home to two sum shards, which have nearly a million cells in each leg."""
    job = write_job(tmp_path, "jet", field={"cells": [32, 32, 32]}, time={"end": 4.0, "record_every": None}, particles={"count": 150_000})
    job.write_text(job.read_text() + '\n[[grid]]\nname = "g"\nx = [0, 1, 1900]\ny = [0, 1, 1900]\n')
    cluster = start_cluster(2, threads=1, field_memory="4MiB", particle_memory="48MiB")
    job_id = cluster.trace(job, "--set=tuning.sum_parts=4")
    assert max(map(peak_mib, cluster.pids())) <= 4 + 48 + OVERHEAD_MIB + 2 * 32
    exports = [cluster("export", job_id, "--grid=g", "-o", tmp_path / "a.nc"), tidewright("reference", job, "--fast", "--grid=g", "-o", tmp_path / "b.nc")]
    assert len({re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1] for done in exports}) == 1


def test_a_home_of_many_sum_shards_keeps_to_its_overhead(start_cluster, tmp_path):
    """Each node is home to 16, whose tables once took up to 12 MiB each."""
    job = write_job(tmp_path, "jet", field={"cells": [16, 16, 16]}, time={"end": 1.0, "record_every": None}, particles={"count": 150_000})
    job.write_text(job.read_text() + '\n[[grid]]\nname = "g"\nx = [0, 1, 3800]\ny = [0, 1, 3800]\n')
    cluster = start_cluster(2, threads=1, field_memory="4MiB", particle_memory="48MiB")
    job_id = cluster.trace(job, "--set=tuning.sum_parts=32")
    assert max(map(peak_mib, cluster.pids())) <= 4 + 48 + OVERHEAD_MIB
    exports = [cluster("export", job_id, "--grid=g", "-o", tmp_path / "a.nc"), tidewright("reference", job, "--fast", "--grid=g", "-o", tmp_path / "b.nc")]
    assert len({re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1] for done in exports}) == 1


def test_shards_that_have_not_begun_take_no_memory(start_cluster, tmp_path):
    """The coordinator once kept 290 bytes for each of them, which is 520 MiB for each of these jobs."""
    job = write_job(tmp_path, particles={"count": 1_900_000_000}, tuning={"shard_size": 1000})
    cluster = start_cluster(2, threads=1, field_memory=f"{FIELD_MIB}MiB", particle_memory=f"{PARTICLE_MIB}MiB")
    for _ in range(2):
        job_id = cluster.submit(job, "--set", "overcommit=true")
        until(lambda: all(job_id in log.read_text() for log in cluster.folder.glob("nodes/*/log")), "all nodes have the job")
        cluster("cancel", job_id)
    assert max(map(peak_mib, cluster.pids())) <= FIELD_MIB + PARTICLE_MIB + OVERHEAD_MIB


def test_a_reader_of_very_many_legs_keeps_to_its_bound(start_cluster, tmp_path):
    cluster = start_cluster(2)
    steps = {"end": 100.0, "step": 0.01, "record_every": 10.0}
    job = write_job(tmp_path, time=steps, particles={"count": 400}, tuning={"leg_steps": 1, "shard_size": 400})
    line = [BINARY, "read", cluster.trace(job), "--cluster", cluster.file]
    with subprocess.Popen(line, stdout=subprocess.PIPE) as reader:
        assert len(reader.stdout.read(20_000)) == 20_000  # it then waits, with more than a pipe holds
        peak = peak_mib(reader.pid)
        reader.kill()
    if peak > 80:
        raise MemoryError(f"it took {peak} MiB")


def test_a_large_mesh_counts_as_field_memory(start_cluster, tmp_path):
    sea = ocean_files.mitgcm(lambda i, j: ocean_files.patch(i / 30, j / 35), 2400, 2400)
    job = ocean_files.write_job(tmp_path, ocean_files.saved(tmp_path, sea), ocean_files.seeds_through(ocean_files.patch, (30, 50), (25, 45), 4))
    small = start_cluster(2, threads=1, field_memory=f"{FIELD_MIB}MiB", particle_memory="4MiB")
    needed_mib = int(re.search(r"needs a --field-memory of (\d+)MiB", small("submit", job, expect=2).stderr)[1])
    assert needed_mib < 360
    cluster = start_cluster(2, threads=1, field_memory=f"{needed_mib}MiB", particle_memory="4MiB")
    cluster.trace(job)
    (tmp_path / "sea.nc").unlink()
    assert max(map(peak_mib, cluster.pids())) <= needed_mib + 4 + OVERHEAD_MIB


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="core-46")
def test_a_coordinator_of_very_many_shards_keeps_to_its_overhead(start_cluster, tmp_path):
    job = write_job(tmp_path, time={"end": 0.01, "record_every": None}, particles={"count": 150_000}, tuning={"shard_size": 1})
    cluster = start_cluster(4, threads=1, field_memory="1MiB", particle_memory="4MiB")
    cluster.trace(job)
    if (peak := max(map(peak_mib, cluster.pids()))) > 1 + 4 + OVERHEAD_MIB:
        raise MemoryError(f"it took {peak} MiB")
