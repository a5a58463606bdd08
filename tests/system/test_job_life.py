"""A job from `submit` to `delete`, on a cluster that stops, starts and grows."""

import os
import signal

import numpy as np
import pytest
import wind_files
import xarray
from harness import GatedJob, Reference, tidewright, tracks, until, write_job

STATUS_KEYS = """state reason trajectories finished elapsed_s stored_until steps steps_repeated hops messages
    field_bytes field_bytes_loaded digest endings wire_bytes stored_bytes""".split()

STOPS_EVERY_SEVENTH = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Stops {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.id % 7 == 6) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Stops)
"""


def bytes_stored(cluster):
    total = 0
    for folder, _, names in os.walk(cluster.folder / "nodes"):
        for name in names if "/data" in folder else ():
            try:
                total += os.stat(os.path.join(folder, name)).st_size
            except FileNotFoundError:
                pass
    return total


def test_a_finished_job(cluster, tmp_path):
    file = write_job(tmp_path, "jet")
    submitted = tidewright("submit", file, env={"TIDEWRIGHT_CLUSTER": str(cluster.file)})
    (job_id,) = submitted.stdout.split()
    assert cluster("wait", job_id).stdout == ""

    status = cluster.status(job_id)
    assert set(STATUS_KEYS) <= set(status)
    assert (status["state"], status["finished"], status["stored_until"]) == ("done", 1000, 2.0)
    assert status["field_bytes"] > 0 and status["field_bytes_loaded"] > 0 and status["messages"] > 0
    assert job_id in cluster("status").stdout
    assert cluster.read(job_id, "--ids", "17:420") == Reference(file, "--ids", "17:420").csv
    cluster("verify", job_id)


def test_endings_are_counted_and_told(cluster, tmp_path):
    winds = wind_files.flat_winds()
    winds.values["u"][:, :, 3, 4] = np.nan
    winds.seeds[:5, 0] = 399e3
    wind_files.write(tmp_path / "a.nc", winds)
    file = wind_files.write_job(tmp_path, winds, physics=STOPS_EVERY_SEVENTH)
    tidewright("reference", file, "-o", tmp_path / "truth.zarr")
    flags = xarray.open_zarr(tmp_path / "truth.zarr")["status"]
    truth = {name: int((flags == i).sum()) for i, name in enumerate(flags.flag_meanings.split()) if i > 0}
    assert len(truth) == 4 and all(truth.values())

    job_id = cluster.submit(file, "--set", "tuning.leg_steps=12", "--set", "tuning.shard_size=16")
    for told in (
        cluster("wait", job_id).stderr,
        cluster("status", job_id).stdout,
        tidewright("run", file, "--nodes", 2, "-o", tmp_path / "run.zarr").stderr,
    ):
        assert all(f"{count} {name}" in told for name, count in truth.items()), told
    status = cluster.status(job_id)
    assert status["endings"] == truth
    assert "until 2020-02-28T08:00:00" in cluster("status", job_id).stdout
    logged = sum(path.stat().st_size for path in cluster.folder.glob(f"nodes/*/data/{job_id}-*"))
    assert 0 < 2 * status["stored_bytes"] <= logged < 4 * status["stored_bytes"]
    assert status["wire_bytes"] > status["stored_bytes"]


def test_reads_of_a_running_job_are_prefixes(cluster, tmp_path):
    job = GatedJob(tmp_path)
    final = tracks(job.reference().csv)
    job_id = job.start(cluster)
    cluster("wait", job_id, "--timeout", 0.2, expect=1)
    assert not cluster.status(job_id).get("digest")

    reads = [tracks(cluster.read(job_id))]
    assert len(reads[0]) == 1000 and all(4 <= len(lines) < 41 for lines in reads[0].values())
    job.let_through()
    while cluster.status(job_id)["state"] != "done":
        reads.append(tracks(cluster.read(job_id)))
    for read in reads:
        assert all(lines == final[number][: len(lines)] for number, lines in read.items())
    assert tracks(cluster.read(job_id)) == final


def test_a_short_job_passes_a_long_one(cluster, tmp_path):
    long_id = GatedJob(tmp_path).start(cluster)
    file = write_job(tmp_path, "gyre", particles={"count": 50})
    assert cluster.wait(cluster.submit(file))["digest"] == Reference(file).digest
    assert cluster.status(long_id)["state"] == "running"
    cluster("cancel", long_id)


def test_many_jobs_queue_and_all_finish(cluster, tmp_path):
    file = write_job(tmp_path, "gyre", particles={"count": 50})
    ids = {seed: cluster.submit(file, "--set", f"particles.seed={seed}") for seed in range(20)}
    for seed, job_id in ids.items():
        assert cluster.wait(job_id)["digest"] == Reference(file, "--set", f"particles.seed={seed}").digest


def test_a_cancelled_job_stays_cancelled(cluster, tmp_path):
    job = GatedJob(tmp_path)
    job_id = job.start(cluster)
    cluster("cancel", job_id)
    job.let_through()
    assert "cancelled" in cluster("wait", job_id, expect=1).stderr
    cluster.trace(write_job(tmp_path))
    assert cluster.status(job_id)["state"] == "cancelled"
    cluster("export", job_id, "-o", tmp_path / "out.nc", expect=1)


def test_a_cancelled_job_that_has_lost_results_says_so(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_id = GatedJob(tmp_path).start(cluster)
    cluster("cancel", job_id)
    assert "stored more" not in cluster("read", job_id).stderr
    cluster.down()
    for path in cluster.folder.glob("nodes/*/data/*.chunks"):
        path.unlink()
    assert "stored more" in cluster.up()("read", job_id).stderr
    assert "stored more" in cluster("export", job_id, "--partial", "-o", tmp_path / "out.nc").stderr


def test_delete_frees_one_job_and_spares_the_others(start_cluster, tmp_path):
    cluster = start_cluster(3)
    small = write_job(tmp_path, "gyre")
    kept = cluster.trace(small)
    doomed = cluster.trace(write_job(tmp_path, "vortices", particles={"count": 30000}))
    before = bytes_stored(cluster)
    cluster("delete", doomed)
    until(lambda: bytes_stored(cluster) < before / 2, "the storage is freed")
    for command in ("status", "read"):
        cluster(command, doomed, expect=2)
    assert cluster.read(kept) == Reference(small).csv
    cluster("verify", kept)


def test_down_and_up_keeps_results_and_resumes_jobs(start_cluster, tmp_path):
    cluster = start_cluster(3)
    file, job = write_job(tmp_path, "gyre"), GatedJob(tmp_path)
    done_id, running_id = cluster.trace(file), job.start(cluster)
    cluster.down()
    cluster("status", done_id, expect=1)

    job.let_through()
    cluster.up()
    assert cluster.read(done_id) == Reference(file).csv
    assert cluster.wait(running_id)["digest"] == job.reference().digest
    for job_id in (done_id, running_id):
        cluster("verify", job_id)


def test_up_restarts_only_what_is_not_running(start_cluster):
    cluster = start_cluster(3)
    before = cluster.pids()
    os.kill(before[1], signal.SIGKILL)
    after = cluster.up().pids()
    assert [old == new for old, new in zip(before, after)] == [True, False, True]


def test_nodes_join_a_running_job(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job = GatedJob(tmp_path)
    job_id = job.start(cluster)
    cluster.up(nodes=4)
    until(lambda: all(node["seconds"]["stepping"] > 0 for node in cluster.status()["nodes"]), "the new nodes step")
    job.let_through()
    assert cluster.wait(job_id)["digest"] == job.reference().digest


@pytest.mark.parametrize("out", ["out.nc", "out.zarr"])
def test_run_does_it_all_and_leaves_only_the_export(tmp_path, out):
    file = write_job(tmp_path)
    (scratch := tmp_path / "scratch").mkdir()
    tidewright("run", file.name, "--nodes", 2, "-o", out, cwd=tmp_path, env={"TMPDIR": str(scratch)})
    assert {path.name for path in tmp_path.rglob("*") if out not in path.parent.parts} == {
        file.name,
        "scratch",
        out,
    }


def test_a_long_name_is_cut_between_characters(cluster, tmp_path):
    name = "a" + "\u00f8" * 150
    job_id = cluster.trace(write_job(tmp_path), "--set", f'name="{name}"')
    assert cluster.status(job_id)["name"] == name[:100]
    assert name[:100] in cluster("status", job_id).stdout
