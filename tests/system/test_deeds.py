"""A job stands on the disks that hold its results: without etcd's, and without its wind."""

import contextlib
import ctypes
import hashlib
import os
import re
import shutil
import signal
import struct
import subprocess
import tomllib

import golden
import numpy as np
import pytest
import tomli_w
import stores
import wind_files
from harness import BINARY, GatedJob, Reference, command_line, tidewright, tracks, until, write_job
from test_grids import smoke_job
from test_grids_cluster import digest

GRID = {"name": "smoke", "x": [0, 1, 256], "y": [0, 1, 256], "z": [0, 1], "every": 0.25}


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


@contextlib.contextmanager
def started_without_etcd(cluster, lines):
    nodes = [subprocess.Popen([BINARY, *line[1:]]) for line in lines]
    try:
        until(lambda: "no node answers" not in cluster("status", expect=None).stderr, "the nodes are up")
        yield
    finally:
        for node in nodes:
            node.kill()
            node.wait()


@pytest.mark.xfail(strict=True, reason="durable-41: a node that has heard no coordinator since its start answers nothing")
def test_a_done_job_is_read_from_nodes_that_start_while_etcd_is_down(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = cluster.trace(job := write_job(tmp_path))
    lines = [command_line(pid) for pid in cluster.pids()]
    cluster.down()
    with started_without_etcd(cluster, lines):
        assert cluster.read(job_id) == Reference(job).csv


def test_on_trust_an_old_etcd_without_a_done_jobs_holders_is_a_running_job_that_lost_them(start_cluster, tmp_path):
    """Two histories lead to the same disks. In the first the job was never done, and must go on and be read."""
    cluster, job = start_cluster(2), GatedJob(tmp_path)
    job_id = job.start(cluster)
    cluster.down()
    disks = {"etcd": cluster.folder / "etcd"} | {f"node{n}": cluster.node_folder(n) / "data" for n in range(2)}

    def keep(when):
        for name, disk in disks.items():
            shutil.copytree(disk, tmp_path / when / name)

    def put(when, *names):
        for name in names:
            shutil.rmtree(disks[name], ignore_errors=True)
            if when != "away":
                shutil.copytree(tmp_path / when / name, disks[name])

    def all_that_is_there():
        files = (path for path in cluster.folder.rglob("*") if path.is_file() and path.name not in ("log", "up.log", "pid"))
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}

    def prefixes():
        until(lambda: cluster.status(job_id)["stored_until"] >= 0.25, "the first leg is traced again")
        read = cluster("read", job_id)
        assert "not done: these are prefixes" in read.stderr and cluster.status(job_id)["state"] != "done"
        assert cluster("export", job_id, "-o", tmp_path / "out.nc", expect=None).returncode != 0
        return tracks(read.stdout)

    keep("running")
    put("away", "node0", "node1")
    sound = all_that_is_there()
    cluster.up()
    reads = [prefixes()]
    cluster.down()

    put("running", *disks)
    job.let_through()
    digest_when_done = cluster.up().wait(job_id)["digest"]
    whole = cluster.read(job_id)
    cluster.down()
    keep("done")
    job.hold_back()
    put("running", "etcd")
    put("away", "node0", "node1")
    assert all_that_is_there() == sound
    cluster.up()
    reads.append(prefixes())
    cluster.down()
    finals = tracks(whole)
    for read in reads:
        assert read and read != finals and all(lines == finals[number][: len(lines)] for number, lines in read.items())

    put("done", "node0")  # one holder is enough, though the gate is shut
    assert "forget --absent" in cluster.up()("read", job_id, expect=1).stderr
    cluster("forget", "--absent")
    until(lambda: cluster.status(job_id)["state"] == "done", "its end is restored")
    assert cluster.status(job_id)["digest"] == digest_when_done and cluster.read(job_id) == whole


@pytest.mark.parametrize("started", [1, 2])
def test_but_an_old_disk_does_not_bring_a_deleted_one_back(start_cluster, tmp_path, started):
    cluster = start_cluster(2)
    job_id = cluster.trace(write_job(tmp_path))
    cluster.down()
    shutil.copytree(cluster.node_folder(0) / "data", tmp_path / "old")
    cluster.up().wait(job_id)
    cluster("delete", job_id)
    until(lambda: not list(cluster.folder.glob(f"nodes/*/data/{job_id}*")), "its files are gone")
    lines = [command_line(pid) for pid in cluster.pids()]
    cluster.down()
    shutil.rmtree(cluster.node_folder(0) / "data")
    shutil.copytree(tmp_path / "old", cluster.node_folder(0) / "data")
    with started_without_etcd(cluster, lines[:started]):
        refused = cluster("read", job_id, expect=None)
        assert refused.returncode in (1, 2) and refused.stdout == ""


@pytest.fixture
def wind_server(tmp_path):
    with stores.unreliable(tmp_path) as running:
        yield running


# A repair holds a large file only against its sample, so only the results show the change.
@pytest.mark.parametrize(("where", "cause"), [("large", "differ from those that were confirmed"), ("web", "has changed since"), ("disk", "has changed since")])
def test_results_that_are_traced_again_from_changed_wind_are_not_served(start_cluster, tmp_path, wind_server, where, cause):
    winds, file = wind_files.globe_winds(), tmp_path / "a.nc"
    wind_files.write(file, winds)
    if where == "large":
        os.truncate(file, 2049 << 20)  # too large for checksums
    job = wind_files.write_job(tmp_path, winds, files=[f"{wind_server.url}/a.nc" if where == "web" else "a.nc"])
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
    cluster.up(cache_disk=0)
    until(lambda: cause in cluster.status(job_id)["reason"], "the repair is refused")
    status = cluster.status(job_id)
    assert (status["state"], status["digest"]) == ("repairing", truth.digest)
    assert not list(cluster.folder.glob("nodes/*/data/*.chunks"))

    for path in chunks:
        path.with_suffix(".away").rename(path)
    assert cluster.wait(job_id)["digest"] == truth.digest
    assert cluster.read(job_id) == truth.csv


def test_a_repair_goes_on_once_the_wind_is_as_it_was(start_cluster, tmp_path):
    winds, file = wind_files.globe_winds(), tmp_path / "a.nc"
    wind_files.write(file, winds)
    job = wind_files.write_job(tmp_path, winds)
    cluster, truth = start_cluster(2), Reference(job)
    job_id = cluster.trace(job)
    cluster.down()
    kept = file.rename(tmp_path / "kept")
    shutil.copy(kept, file)
    os.utime(file, (1, 1))
    for path in cluster.folder.glob("nodes/*/data/*.chunks"):
        path.unlink()
    cluster.up()
    until(lambda: "has changed" in cluster.status(job_id)["reason"], "the repair is refused")
    kept.rename(file)
    until(lambda: cluster.status(job_id)["state"] == "done", "it is repaired")
    assert cluster.read(job_id) == truth.csv


def done_unlike_its_first_leg(start_cluster, tmp_path):
    """A done job, its records, and two data folders with a first leg from a run that differed."""
    cluster, job = start_cluster(2), GatedJob(tmp_path)
    job.file.write_text(tomli_w.dumps(tomllib.loads(job.file.read_text()) | {"grid": [GRID]}))
    source, sign = tmp_path / "gated.cpp", tmp_path / "differs"
    step = "tw::rk4(p, field, dt);"
    source.write_text(source.read_text().replace(step, f'{step} if (p.time > 0.2 && p.time < 0.21 && access("{sign}", F_OK) == 0) tw::rk4(p, field, dt);'))
    job_id = job.start(cluster)
    cluster.down()
    old = [shutil.move(cluster.node_folder(node) / "data", tmp_path / f"old{node}") for node in (0, 1)]
    sign.touch()
    job.let_through()
    cluster.up().wait(job_id)
    sign.unlink()
    records = cluster.read(job_id)
    cluster.down()
    return cluster, job_id, records, old


def test_legs_of_a_run_that_differed_give_way_to_the_confirmed_ones(start_cluster, tmp_path):
    cluster, job_id, records, old = done_unlike_its_first_leg(start_cluster, tmp_path)
    shutil.rmtree(cluster.node_folder(0) / "data")
    shutil.move(old[0], cluster.node_folder(0) / "data")
    cluster.up().wait(job_id)
    until(lambda: cluster("verify", job_id, expect=None).returncode == 0, "both copies are the same", 60)
    cluster.down()
    shutil.rmtree(cluster.node_folder(1) / "data")
    cluster.up().wait(job_id)
    assert cluster.read(job_id) == records


def put_the_other_first_leg_everywhere(cluster, old):
    for node, folder in enumerate(old):
        for file in folder.glob("*.chunks"):
            shutil.copy(file, cluster.node_folder(node) / "data" / f"{file.name[:16]}-f0000000000.chunks")
    cluster.up()


def hide_chunks(cluster, is_lost):
    for file in cluster.folder.glob("nodes/*/data/*.chunks"):
        content = bytearray(file.read_bytes())
        for header in re.finditer(b"TwChunk2", bytes(content)):
            if is_lost(*struct.unpack_from("<II", content, header.start() + 32)):
                content[header.start()] ^= 1
        file.write_bytes(content)


@pytest.mark.parametrize("true_legs", ["beside them", "lost"])
def test_records_and_grids_are_the_confirmed_ones_though_every_disk_has_another_first_leg(start_cluster, tmp_path, true_legs):
    cluster, job_id, records, old = done_unlike_its_first_leg(start_cluster, tmp_path)
    grid = digest(cluster.up(), "export", job_id, out=tmp_path / "a.nc")
    cluster.down()
    if true_legs == "lost":
        hide_chunks(cluster, lambda shard, leg: leg == 0)
        (tmp_path / "differs").touch()
    put_the_other_first_leg_everywhere(cluster, old)
    assert tracks(cluster("read", job_id, "--ids", "0:1").stdout)[0] == tracks(records)[0]
    assert digest(cluster, "export", job_id, out=tmp_path / "b.nc") == grid
    assert cluster.read(job_id) == records
    cluster.wait(job_id)
    cluster("verify", job_id)


def test_lost_sums_are_not_counted_again_from_a_run_that_differed_for_ever(start_cluster, tmp_path):
    cluster, job_id, _, old = done_unlike_its_first_leg(start_cluster, tmp_path)
    grid = digest(cluster.up(3), "export", job_id, out=tmp_path / "a.nc")
    cluster.down()
    for file in cluster.node_folder(2).glob("data/*.chunks"):
        file.unlink()
    for number, file in enumerate(old[0].glob("*.chunks")):
        shutil.copy(file, cluster.node_folder(2) / "data" / f"{job_id}-{number + 1:08x}.chunks")
    hide_chunks(cluster, lambda shard, leg: shard >= 10 and leg > 0)
    (tmp_path / "differs").touch()
    cluster.up().wait(job_id)
    assert digest(cluster, "export", job_id, out=tmp_path / "b.nc") == grid


def test_a_read_of_a_whole_job_checks_its_digest(start_cluster, tmp_path):
    """Chunks of 0.5.0 do not name the one before, so there it is the only check of the early legs."""
    cluster, job_id, _, old = done_unlike_its_first_leg(start_cluster, tmp_path)
    for file in cluster.folder.glob("nodes/*/data/*.chunks"):
        forget_links(file)
    put_the_other_first_leg_everywhere(cluster, old)
    cluster.wait(job_id)
    assert "but the job's is" in cluster("read", job_id, expect=1).stderr


def forget_links(file):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    content = bytearray(file.read_bytes())
    for at in (header.start() for header in re.finditer(b"TwChunk2", bytes(content))):
        size, slices = struct.unpack_from("<II", content, at + 108)
        (states,) = struct.unpack_from("<I", content, at + 132 + 4 * slices)
        content[at + size - 8 : at + size] = bytes(8)
        struct.pack_into("<Q", content, at + 128, xxh3(bytes(content[at + states : at + size]), size - states))
        struct.pack_into("<Q", content, at + 8, xxh3(bytes(content[at + 16 : at + 136]), 120))
    file.write_bytes(content)


def test_a_part_of_a_job_is_never_read_from_a_run_that_differed(start_cluster, tmp_path):
    cluster, job_id, records, old = done_unlike_its_first_leg(start_cluster, tmp_path)
    put_the_other_first_leg_everywhere(cluster, old)
    cluster.wait(job_id)
    got = cluster("read", job_id, "--ids", "0:1", expect=None)
    assert got.returncode != 0 or tracks(got.stdout)[0] == tracks(records)[0]
