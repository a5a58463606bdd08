"""Wind files on a real cluster: the same bits as `reference`, read about once, whatever befalls them."""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import harness
import pytest
from harness import ROOT, Reference, until
from other_formats import as_dataset, write_zarr
from wind_files import edit, flat_winds, write, write_job

BENCHMARK = ROOT / "bench/marrowfield"


def ensemble(folder, options):
    """Three days of a small benchmark: three members, and parcels from pole to pole."""
    subprocess.run(
        [sys.executable, BENCHMARK / "winds.py", folder / "winds", "--days=3", *options.split()], check=True
    )
    shutil.copy(BENCHMARK / "co2.cpp", folder)
    return [
        shutil.copy(BENCHMARK / "small.toml", folder / "job.toml"),
        "--set=time.end=2020-01-04T00:00:00Z",
        "--set=particles.region=[[-180, 180], [-90, 90], [200, 950]]",
    ]


def bytes_read(cluster):
    return sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in cluster.pids())


@pytest.fixture(scope="module")
def marrowfield(tmp_path_factory):
    options = "--interval-h 3 --compress --chunk 2 5 20 32 --snapshots-per-file 5"
    job = ensemble(tmp_path_factory.mktemp("winds"), options)
    return job, Reference(*job)


@pytest.mark.parametrize(("nodes", "threads", "memory"), [(2, 1, "2MiB"), (3, 4, "64MiB"), (10, 1, "8MiB")])
def test_the_digest_is_the_references(start_cluster, marrowfield, nodes, threads, memory):
    job, reference = marrowfield
    cluster = start_cluster(nodes, threads, field_memory=memory)
    assert cluster.wait(cluster.submit(*job))["digest"] == reference.digest


def test_backward(cluster, marrowfield):
    job = [*marrowfield[0], "--set=time.start=2020-01-03T01:00:00Z", "--set=time.end=2020-01-01T00:00:00Z"]
    assert cluster.wait(cluster.submit(*job))["digest"] == Reference(*job).digest


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_a_reader_is_lost_as_the_job_starts(start_cluster, marrowfield, harm):
    job, reference = marrowfield
    cluster = start_cluster(7, field_memory="8MiB")
    job_id, victim = cluster.submit(*job), cluster.pid(5)
    os.kill(victim, harm)
    try:
        assert cluster.wait(job_id)["digest"] == reference.digest
    finally:
        if harm == signal.SIGSTOP:
            os.kill(victim, signal.SIGCONT)


@pytest.mark.parametrize("storage", ["", "--compress"])
def test_the_cluster_reads_the_files_about_once(start_cluster, tmp_path, storage):
    job = ensemble(tmp_path, f"--shape 16 181 360 --interval-h 12 {storage}")
    cluster = start_cluster(9, field_memory="128MiB")
    before = bytes_read(cluster)
    cluster.trace(*job)
    size = sum(path.stat().st_size for path in tmp_path.glob("winds/*/*.nc"))
    assert 0.9 < (bytes_read(cluster) - before) / size < 1.3
    shutil.rmtree(tmp_path / "winds")


@pytest.mark.parametrize("storage", ["", "--format NETCDF3_64BIT_OFFSET"])
def test_with_little_memory_only_the_rows_near_particles_are_read(start_cluster, tmp_path, storage):
    job = ensemble(tmp_path, f"--shape 8 361 720 --interval-h 36 {storage}")
    job += ["--set=particles.region=[[-180, 180], [70, 71], [200, 950]]"]
    cluster = start_cluster(3, field_memory="96MiB")

    before = bytes_read(cluster)
    assert cluster.wait(cluster.submit(*job))["digest"] == Reference(*job).digest
    size = sum(path.stat().st_size for path in tmp_path.glob("winds/*/*.nc"))
    assert (bytes_read(cluster) - before) / size < 0.6
    shutil.rmtree(tmp_path / "winds")


FAR_READING_PHYSICS = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct FarReader {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    auto elsewhere = p.position;
    elsewhere[0] += 360 * random.uniform();
    elsewhere[1] = -elsewhere[1];
    p.position[0] += 0.01 * field.wind(elsewhere, p.time - 36000 * random.uniform() * (p.time > 1577880000))[0];
  }
};
TIDEWRIGHT_PHYSICS(FarReader)
"""


@pytest.mark.parametrize("threads", [1, 3])
def test_a_step_waits_for_bricks_that_nobody_holds(start_cluster, marrowfield, tmp_path, threads):
    (tmp_path / "far.cpp").write_text(FAR_READING_PHYSICS)
    job = [*marrowfield[0], f'--set=physics.source="{tmp_path}/far.cpp"', "--set=physics.parameters={}", "--set=particles.count=20"]
    job.append("--set=time.end=2020-01-02T00:00:00Z")
    cluster = start_cluster(3, threads, field_memory="8MiB")
    assert cluster.wait(cluster.submit(*job))["digest"] == Reference(*job).digest


DAWDLING_PHYSICS = """
#include <unistd.h>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Dawdler {
  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const {
    if (access("%s", F_OK) == 0) usleep(20'000);
    tw::rk4(batch, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Dawdler)
"""


@pytest.fixture
def held_job(cluster, tmp_path, request):
    """A paused job. Its last file was moved away after `submit`, while the job dawdled far from it."""
    winds = flat_winds(hours=range(201))
    winds = winds.with_values(**{name: values / 50 for name, values in winds.values.items()})
    write(tmp_path / "first.nc", winds, records=slice(200))
    last = write(tmp_path / "last.nc", winds, records=[200])
    os.truncate(last, last.stat().st_size + getattr(request, "param", 0))
    job = write_job(tmp_path, winds, 0, 200, DAWDLING_PHYSICS % (tmp_path / "dawdle"))
    reference = Reference(job)
    (tmp_path / "dawdle").touch()
    job_id = cluster.submit(job)
    away = last.rename(tmp_path / "away")
    (tmp_path / "dawdle").unlink()
    until(
        lambda: (now := cluster.status(job_id))["state"] == "paused" and "last.nc" in now["reason"],
        "it pauses",
    )
    return cluster, job_id, reference, away, last


def test_a_file_that_is_briefly_unreadable_only_pauses_the_job(held_job):
    cluster, job_id, reference, away, last = held_job
    away.rename(last)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_a_file_that_is_restored_slowly_only_pauses_the_job(held_job):
    cluster, job_id, reference, away, last = held_job
    content = away.read_bytes()
    with last.open("wb", buffering=0) as copy:
        copy.write(content[: len(content) // 2])
        until(lambda: "is being written" in cluster.status(job_id)["reason"], "it sees the half")
        time.sleep(4)
        copy.write(content[len(content) // 2 :])
    time.sleep(1)
    shutil.copystat(away, last)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_a_filesystem_that_hangs_pauses_its_job_and_no_other(held_job, tmp_path_factory):
    cluster, job_id, reference, away, last = held_job
    other = harness.write_job(tmp_path_factory.mktemp("other"), "jet")
    ignored = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with away.open("r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # others' open() now waits, for up to 45 s
        away.rename(last)
        hung = "last.nc cannot be read: its filesystem or store does not answer"
        until(lambda: hung in cluster.status(job_id)["reason"], "it says why")
        cluster.trace(other)
        assert cluster.status(job_id)["state"] == "paused"
    signal.signal(signal.SIGIO, ignored)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_another_file_of_the_same_size_and_time_fails_the_job(held_job):
    cluster, job_id, _, away, last = held_job
    with edit(other := shutil.copy(away, away.with_name("other"))) as file:
        file["u"][:] = -file["u"][:]
    shutil.copystat(away, other)
    assert other.stat().st_size == away.stat().st_size
    other.rename(last)
    assert "last.nc has changed" in cluster("wait", job_id, expect=1).stderr


def test_so_does_an_edit_of_one_value(held_job):
    cluster, job_id, _, away, last = held_job
    with edit(other := shutil.copy(away, away.with_name("other"))) as file:
        file["u"][0, 1, 1, 1] += 1
    shutil.copystat(away, other)
    other.rename(last)
    cluster("wait", job_id, expect=1)


@pytest.mark.parametrize("held_job", [129 << 20, 257 << 20], indirect=True)
def test_so_does_an_edit_of_one_byte_of_a_large_file(held_job):
    cluster, job_id, _, away, last = held_job
    before = away.stat()
    with away.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"!")
    os.utime(away, ns=(before.st_atime_ns, before.st_mtime_ns))
    away.rename(last)
    cluster("wait", job_id, expect=1)


def test_so_does_another_zarr_chunk_of_the_same_size_and_time(cluster, tmp_path):
    winds = flat_winds(hours=range(201))
    winds = winds.with_values(**{name: values / 50 for name, values in winds.values.items()})
    chunks = (1, *winds.values["u"].shape[1:])
    store = write_zarr(tmp_path / "w.zarr", as_dataset(winds), 2, chunks=chunks, compressors=None)
    job = write_job(tmp_path, winds, 0, 200, DAWDLING_PHYSICS % (tmp_path / "dawdle"), files=["w.zarr"], source="zarr")
    (tmp_path / "dawdle").touch()
    job_id, last = cluster.submit(job), store / "u/200.0.0.0"
    shutil.copystat(last, other := shutil.copy(store / "v/200.0.0.0", tmp_path / "other"))
    other.rename(last)
    (tmp_path / "dawdle").unlink()
    assert "200.0.0.0 has changed" in cluster("wait", job_id, expect=1).stderr


def test_a_file_that_changes_fails_its_job_and_no_other(held_job):
    cluster, job_id, _, away, last = held_job
    with edit(away) as file:
        file["u"][0, 0, 0, 0] += 1
    away.rename(last)
    assert "last.nc has changed" in cluster("wait", job_id, expect=1).stderr
    assert cluster.status(job_id)["state"] == "failed"
    job = last.with_name("job.toml")
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest
