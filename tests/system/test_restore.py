"""`backup` and `restore`: a job comes back whole and done, or the command says what is wrong."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import golden
import pytest
import stores
import test_export_to_buckets
import test_moving_safely
import test_samples
import tidewright as tw
from golden_folder import GRID, grid_of, with_seed_file
from harness import Cluster, GatedJob, until, write_job
from test_export_to_buckets import contents, running
from writable_bucket import Gate, Lab, refuse

lab, nodes = test_export_to_buckets.lab, test_moving_safely.nodes

SMALL = {"tuning": {"leg_steps": 50, "shard_size": 100}}
# About 50 MiB, which makes several errands.
LARGE = {
    "particles": {"count": 16_000},
    "time": {"record_every": 0.01},
    "tuning": {"leg_steps": 20, "shard_size": 1000},
}


def with_all_parts(folder: Path) -> Path:
    return with_seed_file(write_job(folder, name='a "seeded" one', **SMALL), 300, grid=[GRID])


def check_sound(cluster: Cluster, job: str, digest: str, scratch: Path) -> None:
    """An export checks the records against the digest."""
    assert (status := cluster.status(job))["state"] == "done" and status["digest"] == digest
    cluster("verify", job)
    cluster("export", job, "-o", scratch / "checked.nc", "--overwrite")


def told_by_first_id(cluster: Cluster) -> dict[str, Any]:
    first = {job["id"]: [*job["former_ids"], job["id"]][0] for job in cluster.status()["jobs"]}
    return {first[job]: told for job, told in golden.told(cluster).items()}


def restored(cluster: Cluster, place: Path, *job: str) -> str:
    return str(cluster("restore", place, *job).stdout.split()[-1])


def erase_data(cluster: Cluster, pattern: str) -> None:
    cluster.down()
    for path in cluster.folder.glob(f"nodes/*/data/{pattern}"):
        path.unlink()
    cluster.up()


def test_jobs_outlive_their_cluster_and_a_repeat_copies_only_what_is_new(start_cluster: Any, tmp_path: Path) -> None:
    old, place = start_cluster(3), tmp_path / "saved"
    seeded = old.trace(with_all_parts(tmp_path))
    assert "copied" in old("backup", place).stdout
    first = {path: path.stat().st_mtime_ns for path in place.glob("*/*")}
    plain = old.trace(write_job(tmp_path, **SMALL), "--set", "copies=3")
    told, grid = golden.told(old), grid_of(old, seeded, tmp_path)
    unfinished = GatedJob(tmp_path).start(old)
    again = old("backup", f"{place}/")
    assert ["already there" in line for line in again.stdout.splitlines()] == [True, False]
    assert first.items() <= {path: path.stat().st_mtime_ns for path in place.glob("*/*")}.items()
    assert f"{unfinished} is left out" in again.stderr
    assert "only one that is done" in old("backup", place, unfinished, expect=2).stderr
    key = tomllib.loads(old.file.read_text())
    assert not any(
        str(value).encode() in data
        for value in key.values()
        if len(str(value)) > 30
        for data in contents(place).values()
    )
    old.down()

    new, saved = start_cluster(2), contents(place)
    assert "3 copies" in new("restore", place, expect=1).stderr
    new.up(4)
    new("restore", place)
    assert told_by_first_id(new) == told and grid_of(new, seeded, tmp_path) == grid
    for job in (seeded, plain):
        check_sound(new, job, told[job]["digest"], tmp_path)
    assert new("restore", place).stdout.count("already there") == 2
    assert contents(place) == saved
    for job in told:
        back = new.status(job)["id"]
        assert f"restored as job {back}" in new("delete", job, expect=2).stderr
        new("delete", back)
    seeded_again = new("restore", place).stdout.splitlines()[0].split()[-1]
    assert [job["name"] for job in new.status()["jobs"]] == [job["name"] for job in told.values()]

    # Its seeds and its definition are enough to trace it again.
    erase_data(new, f"{seeded_again}-*.chunks")
    new.wait(seeded_again)
    assert new.read(seeded_again) == told[seeded]["csv"]


def test_a_deleted_job_comes_back_under_another_id(cluster: Cluster, tmp_path: Path) -> None:
    python = tw.Cluster(cluster.file)
    job, other = (python.submit(with_all_parts(tmp_path)).wait(progress=False) for _ in range(2))
    records, digest, grid = cluster.read(job.id), job.status()["digest"], job.grid(GRID["name"])
    assert python.backup(tmp_path / "saved", [job, other.id]) in ([job, other], [other, job])
    ids, back = {job.id, other.id}, job
    for _ in range(2):
        back.delete()
        restored = python.restore(tmp_path / "saved")
        assert restored == python.restore(tmp_path / "saved") and restored[other.id] == other
        assert (back := restored[job.id]).id not in ids and cluster.read(back.id) == records
        check_sound(cluster, back.id, digest, tmp_path)
        assert back.grid(GRID["name"]).equals(grid)
        ids.add(back.id)
    cluster("status", job.id, expect=2)
    with pytest.raises(tw.BadInput, match="there is no job"):
        python.restore(tmp_path / "saved", back)


@pytest.mark.parametrize("life", ["the original", "an earlier restore"])
def test_an_old_disks_note_of_a_deletion_spares_a_restored_job(nodes: Any, tmp_path: Path, life: str) -> None:
    def begin_anew(*running: int) -> None:
        cluster.kill()
        for node in running:
            shutil.rmtree(cluster.root / str(node))
        cluster.start(*running).begin()

    cluster, place = nodes(3).init().start(), tmp_path / "saved"
    job = cluster.trace(write_job(tmp_path, **SMALL))
    records = cluster.read(job)
    cluster("backup", place)
    if life == "an earlier restore":
        begin_anew(0, 1, 2)
        cluster("restore", place)
        job = cluster.status(job)["id"]
    cluster("delete", job)
    until(lambda: job in "".join(path.read_text() for path in cluster.root.glob("2/deleted.jobs")), "it is noted")
    begin_anew(0, 1)
    cluster("restore", place)
    (back,) = (each["id"] for each in cluster.status()["jobs"])

    cluster.start(2)
    until(lambda: "forget" in cluster.status()["trouble"], "the old disk names the lost ones")
    cluster("forget", "--absent")
    until(lambda: cluster("status", job, expect=None).returncode == 2, "its note is heeded")
    cluster.wait(back)
    assert cluster.read(back) == records


def test_an_ensembles_samples_come_back_without_their_wind(cluster: Cluster, lab: Lab, tmp_path: Path) -> None:
    test_samples.air().to_netcdf(tmp_path / "air.nc")
    job = cluster.trace(test_samples.job_file(tmp_path))
    cluster("export", job, "--sample", "obs", "-o", tmp_path / "obs.nc")
    cluster("backup", tmp_path / "saved", job)
    cluster("delete", job)
    for wind in set(tmp_path.glob("*.nc")) - {tmp_path / "obs.nc"}:
        wind.unlink()
    back = cluster("restore", tmp_path / "saved").stdout.split()[-1]
    cluster("export", back, "--sample", "obs", "-o", "s3://lab/obs.zarr", env=lab.env)
    assert tw.open_dataset(lab.save("obs.zarr", tmp_path)).equals(tw.open_dataset(tmp_path / "obs.nc"))


def test_a_job_that_is_deleted_while_it_is_restored_leaves_nothing(
    start_cluster: Any, lab: Lab, tmp_path: Path
) -> None:
    cluster = start_cluster(2, env=lab.env)
    job = cluster.trace(write_job(tmp_path, **SMALL))
    cluster("backup", "s3://lab", env=lab.env)
    cluster("delete", job)
    lab.intercept = gate = Gate(lambda request: request.key.endswith(".results"))
    with running(cluster, "restore", "s3://lab", env=lab.env) as restore:
        gate.await_request()
        (back,) = cluster.status()["jobs"]
        assert "not done" in cluster("export", back["id"], "-o", tmp_path / "a.nc", expect=1).stderr
        cluster("delete", back["id"])
        gate.open()
        assert restore.wait() == 1 and job in restore.communicate()[1]
    until(lambda: not any(cluster.folder.glob("nodes/*/data/*.chunks")), "its chunks are erased")
    assert not cluster.status()["jobs"]


def test_it_mends_a_job_that_cannot_be_traced_again(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(2)
    job = cluster.trace(with_all_parts(tmp_path))
    digest = cluster.status(job)["digest"]
    cluster("backup", tmp_path / "saved")
    shutil.rmtree(cluster.folder / "tidewright-seeds")
    erase_data(cluster, f"{job}-*")
    assert cluster("restore", tmp_path / "saved").stdout.startswith(job)
    check_sound(cluster, job, digest, tmp_path)


@pytest.mark.parametrize("rotten", [["seeds"], ["seeds", "chunks"]], ids=" and ".join)
def test_it_mends_damage_that_nobody_has_found(start_cluster: Any, tmp_path: Path, rotten: list[str]) -> None:
    cluster = start_cluster(2)
    job = cluster.trace(with_all_parts(tmp_path))
    digest = cluster.status(job)["digest"]
    cluster("backup", tmp_path / "saved")
    shutil.rmtree(cluster.folder / "tidewright-seeds")
    damaged = [path for suffix in rotten for path in cluster.folder.glob(f"nodes/*/data/*.{suffix}")]
    assert len(damaged) >= 2 * len(rotten)
    for path in damaged:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
    assert "already there" not in cluster("restore", tmp_path / "saved").stdout
    check_sound(cluster, job, digest, tmp_path)


def test_each_file_is_missed_and_no_damaged_job_is_done(cluster: Cluster, start_cluster: Any, tmp_path: Path) -> None:
    def flip(path: Path) -> None:
        data = bytearray(path.read_bytes())
        data[len(data) // 2 if path.suffix != ".json" else 0] ^= 1
        path.write_bytes(data)

    job, place, new = cluster.trace(with_all_parts(tmp_path)), tmp_path / "saved", start_cluster(2)
    digest = cluster.status(job)["digest"]
    cluster("backup", place, job)
    for pattern in ("*/job", "*/*.results", "*/*.seeds", "*.json"):
        for harm in (Path.unlink, lambda path: os.truncate(path, path.stat().st_size // 2), flip):
            harm(path := next(place.glob(pattern)))
            said = new("restore", place, expect=1).stderr
            assert str(path.parent) in said, said
            if pattern in ("*/job", "*/*.results"):
                assert all(each["state"] == "paused" for each in new.status()["jobs"])
            elif pattern == "*/*.seeds":
                (back,) = new.status()["jobs"]
                assert "results are restored" in said and back["digest"] == digest
            for each in new.status()["jobs"]:
                new("delete", each["id"])
            if harm is flip and pattern[-3:] != "job":
                path.unlink()
            cluster("backup", place, job)
    check_sound(new, new("restore", place).stdout.split()[-1], digest, tmp_path)

    shutil.rmtree(next(place.glob(f"{job}-*")))
    assert "is missing" in new("restore", place, expect=1).stderr
    (place / "tidewright-backup.json").write_text('{"format": 2}')
    for command in ("backup", "restore"):
        assert "later version" in new(command, place, expect=2).stderr
    assert "no back-up" in new("restore", tmp_path / "nothing", expect=2).stderr
    assert "data folders" in new("backup", new.folder, expect=2).stderr


def test_no_back_up_succeeds_beside_an_unfinished_job(cluster: Cluster, tmp_path: Path) -> None:
    gone, other = (cluster.trace(write_job(tmp_path, **SMALL)) for _ in range(2))
    cluster("backup", place := tmp_path / "saved", gone)
    (lost := next(place.glob("*/*.results"))).unlink()
    cluster("delete", gone)
    said = cluster("backup", place, other, expect=1)
    assert f"{lost.parent} is unfinished" in said.stderr and other in said.stdout
    shutil.rmtree(lost.parent)
    assert "no longer lists it" in cluster("backup", place, other).stderr
    assert cluster("restore", place).stdout.count("\n") == 1


def test_a_real_bucket(start_cluster: Any, tmp_path: Path) -> None:
    with stores.seaweedfs(tmp_path / "s3") as bucket:
        old, new = start_cluster(2, env=bucket.env), start_cluster(2, env=bucket.env)
        jobs = [old.trace(with_all_parts(tmp_path)), old.trace(write_job(tmp_path, **LARGE))]
        assert not old("backup", "s3://wind/my jobs", env=bucket.env).stderr
        assert old("backup", "s3://wind/my jobs/", env=bucket.env).stdout.count("already there") == 2
        assert not new("restore", "s3://wind/my jobs", env=bucket.env).stderr
    for job in jobs:
        check_sound(new, job, old.status(job)["digest"], tmp_path)


def test_nodes_that_cannot_write_there_are_done_without(start_cluster: Any, lab: Lab, tmp_path: Path) -> None:
    cluster = start_cluster(2, env=lab.env | {"AWS_ACCESS_KEY_ID": "OFANODE"})
    job = cluster.trace(write_job(tmp_path, **SMALL))
    records = cluster.read(job)
    lab.intercept = lambda request: (
        "OFANODE" in request.headers["Authorization"] and refuse(request, 403, "AccessDenied")
    )
    assert "by itself" in cluster("backup", "s3://lab", env=lab.env).stderr
    cluster("delete", job)
    assert cluster.read(cluster("restore", "s3://lab", env=lab.env).stdout.split()[-1]) == records


@pytest.mark.parametrize("victim", ["the command", "the coordinator", "a paused node"])
def test_a_fault_in_the_middle_of_each(start_cluster: Any, lab: Lab, tmp_path: Path, victim: str) -> None:
    def with_a_fault(cluster: Cluster, command: str, method: str) -> None:
        lab.intercept = gate = Gate(lambda request: request.command == method and request.key.endswith(".results"))
        with running(cluster, command, "gs://lab/saved", env=lab.env) as process:
            gate.await_request()
            assert command == "backup" or "being restored" in until(lambda: cluster.status(job)["reason"], "it says so")
            pid = cluster.pid((cluster.status()["coordinator"] + (victim != "the coordinator")) % 3)
            os.kill(
                process.pid if victim == "the command" else pid,
                signal.SIGSTOP if "paused" in victim else signal.SIGKILL,
            )
            try:
                if victim == "the command" and command == "backup":
                    process.wait()
                    assert "unfinished" in new("restore", "gs://lab/saved", env=lab.env, expect=1).stderr
                gate.open()
                assert process.wait() == (-signal.SIGKILL if victim == "the command" else 0), process.communicate()
            finally:
                if "paused" in victim:
                    os.kill(pid, signal.SIGCONT)
        if victim == "the command":
            cluster(command, "gs://lab/saved", env=lab.env)

    old, new = start_cluster(3, env=lab.env), start_cluster(3, env=lab.env)
    job = old.trace(write_job(tmp_path, **LARGE))
    digest = old.status(job)["digest"]
    with_a_fault(old, "backup", "PUT")
    assert lab.written[-1] == "saved/tidewright-backup.json" or "paused" in victim
    old.down()
    with_a_fault(new, "restore", "GET")
    new.wait(job)
    check_sound(new, job, digest, tmp_path)


def test_a_restored_job_is_durable_without_etcd_or_one_disk(
    start_cluster: Any, cluster: Cluster, tmp_path: Path
) -> None:
    job, new = cluster.trace(with_all_parts(tmp_path)), start_cluster(3)
    digest = cluster.status(job)["digest"]
    cluster("backup", tmp_path / "saved", job)
    new("restore", tmp_path / "saved")
    for pid in new.pids() + new.etcd_pids():
        os.kill(pid, signal.SIGKILL)
    for lost in range(3):  # any two of the folders have all of it, and say that it is done
        copies = tmp_path / f"without-{lost}"
        for node in {0, 1, 2} - {lost}:
            shutil.copytree(new.node_folder(node) / "data", copies / str(node))
        cluster("delete", job)
        check_sound(cluster, job := cluster("restore", copies).stdout.split()[-1], digest, tmp_path)


def test_copied_folders_are_only_read(start_cluster: Any, tmp_path: Path) -> None:
    old, copies = start_cluster(3), tmp_path / "copies"
    kept, deleted = old.trace(with_all_parts(tmp_path)), old.trace(write_job(tmp_path, **SMALL))
    told, unfinished = golden.told(old), GatedJob(tmp_path).start(old)
    for node in range(3):
        shutil.copytree(
            old.node_folder(node) / "data", copies / str(node), ignore=shutil.ignore_patterns("*.index", "*.tmp")
        )
    old("delete", deleted)
    old.down()
    shutil.copy(old.node_folder(0) / "data/deleted.jobs", copies / "0")
    with next(copies.glob(f"*/{kept}-*.chunks")).open("r+b") as damaged:
        damaged.write(bytes(3000))

    new, before = start_cluster(2), contents(copies)
    said = new("restore", copies).stderr
    assert f"{unfinished} is left out, since it is unfinished" in said and f"{deleted} is left out" in said
    assert told_by_first_id(new) == {kept: told[kept]}
    new("restore", copies, deleted)
    assert told_by_first_id(new) == told and contents(copies) == before
    check_sound(new, kept, told[kept]["digest"], tmp_path)
    assert "it is unfinished" in new("restore", copies, unfinished, expect=1).stderr
    for path in copies.glob(f"*/{kept}-*.chunks"):
        os.truncate(path, path.stat().st_size // 2)
    assert "intact in none" in new("restore", copies, expect=1).stderr


@pytest.mark.parametrize(
    "name",
    [
        "0.5.0",
        "folders/0.8.0",
        "folders/0.11.0",
        "folders/0.15.0",
        *sorted(f"backups/{path.name[:-7]}" for path in golden.ARCHIVES.glob("backups/*.xz")),
    ],
)
def test_what_earlier_versions_kept_is_restored_and_backed_up(start_cluster: Any, tmp_path: Path, name: str) -> None:
    (kept := tmp_path / "kept").mkdir()
    subprocess.run(["tar", "--no-same-owner", "-xf", golden.ARCHIVES / f"{name}.tar.xz", "-C", kept], check=True)
    told = json.loads((kept / "contents.json").read_text())
    cluster, place = (
        start_cluster(3),
        next((path for path in (kept / "cluster", kept / "backup") if path.exists()), kept),
    )
    cluster("restore", place)
    assert told_by_first_id(cluster) == (done := told.get("done") or told["told"])
    if "grid" in told:
        assert grid_of(cluster, told["grid"]["job"], tmp_path) == told["grid"]["values"]
    cluster("backup", tmp_path / "saved")
    for job, status in done.items():
        cluster("delete", second := cluster.status(job)["id"])
        check_sound(cluster, third := restored(cluster, tmp_path / "saved", second), status["digest"], tmp_path)
        assert cluster.status(third)["former_ids"] == [job, second]
    assert cluster("restore", place).stdout.count("already there") == len(done)
