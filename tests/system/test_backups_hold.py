"""A back-up that exits 0 can be restored, no error passes for absence, and every id of a job leads to it."""

import shutil
import subprocess

import golden
import pytest
from harness import BINARY, until, write_job
from test_backups import copy_files
from test_moving_safely import nodes  # noqa: F401
from test_restore import SMALL, restored, with_all_parts


def flip(path, place=None):
    data = bytearray(path.read_bytes())
    data[len(data) // 2 if place is None else place] ^= 1
    path.write_bytes(data)


def unable_to_read(paths, cluster, *command):
    strace = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        *(f"-P{path}" for path in paths),
        "-e",
        "inject=read,pread64:error=EIO",
    ]
    line = [*strace, BINARY, *command, "--cluster", cluster.file]
    return subprocess.run(line, capture_output=True, text=True, check=False)


def test_a_repeat_mends_rotten_files_or_fails(cluster, tmp_path):
    job, other, place = cluster.trace(with_all_parts(tmp_path)), cluster.trace(write_job(tmp_path)), tmp_path / "saved"
    records = cluster.read(job)
    cluster("backup", place, job)
    files = [*place.glob("*/*.results"), *place.glob("*/*.seeds")]
    for path in files:
        flip(path)
    assert cluster("backup", place, job).stderr.count("is written again") == len(files) >= 2
    cluster("delete", job)
    assert cluster.read(restored(cluster, place)) == records
    flip(files[0])
    assert f"{files[0]} is damaged" in cluster("backup", place, other, expect=1).stderr


def test_a_folder_that_cannot_be_looked_up_stays_in_the_list(cluster, tmp_path):
    gone, other = (cluster.trace(write_job(tmp_path, **SMALL)) for _ in range(2))
    cluster("backup", place := tmp_path / "saved", gone)
    folder = next(place.glob(f"{gone}-*"))
    folder.symlink_to(folder.rename(tmp_path / "elsewhere"))  # so that the listing does not give its type
    (tmp_path / "elsewhere").rename(tmp_path / "unmounted")
    assert gone in cluster("backup", place, other, expect=1).stderr
    (tmp_path / "unmounted").rename(tmp_path / "elsewhere")
    assert cluster("restore", place).stdout.count("already there") == 2


def test_notes_that_are_unreadable_or_damaged_revive_no_job(tmp_path, nodes):  # noqa: F811
    live, copies = nodes().init().start(), tmp_path / "copies"
    job = live.trace(write_job(tmp_path, **SMALL))
    copy_files(live.root / "0", copies / "0")
    live("delete", job)
    copy_files(live.root / "1", copies / "1")
    notes = copies / "1/deleted.jobs"
    refused = unable_to_read([notes], live, "restore", copies)
    assert refused.returncode == 1 and str(notes) in refused.stderr
    flip(notes, 3)
    assert "notes it as deleted" in live("restore", copies).stderr
    assert not live.status()["jobs"]


def test_a_move_does_without_no_list_and_no_notes(tmp_path, nodes):  # noqa: F811
    cluster = nodes(3).init().start()
    cluster("delete", cluster.trace(write_job(tmp_path, **SMALL)))
    until(lambda: sum(path.stat().st_size > 0 for path in cluster.root.glob("*/deleted.jobs")) == 3, "all note it")
    cluster.kill()
    move = ["move", "--data", cluster.root, "--etcd", cluster.addresses[0], "--nodes", "3"]
    refused = unable_to_read(cluster.root.glob("[12]/deleted.jobs"), cluster, *move)
    assert refused.returncode == 1 and "deleted.jobs" in refused.stderr
    for path in cluster.root.glob("*/disks-*.list"):
        flip(path)
    assert ".list is damaged" in cluster.deal(expect=1).stderr


def test_a_nodes_worse_copy_does_not_condemn_a_back_up(tmp_path, nodes, monkeypatch):  # noqa: F811
    (theirs := tmp_path / "theirs").mkdir()
    monkeypatch.chdir(theirs)
    cluster = nodes().init().start()
    job = cluster.trace(write_job(tmp_path, **SMALL))
    records = cluster.read(job)
    cluster("backup", tmp_path / "saved")
    cluster("delete", job)
    shutil.copytree(tmp_path / "saved", theirs / "saved", ignore=shutil.ignore_patterns("*.results"))
    told = cluster("restore", "/proc/self/cwd/saved", cwd=tmp_path)  # one path, and two folders
    assert "by itself" in told.stderr and cluster.read(told.stdout.split()[-1]) == records


def test_every_life_in_a_back_up_leads_to_the_job(start_cluster, tmp_path):
    first, second, place = start_cluster(2), start_cluster(2), tmp_path / "saved"
    job = first.trace(write_job(tmp_path, **SMALL))
    records = first.read(job)
    first("backup", place)
    later = restored(second, place)
    second("backup", place)
    first("restore", place)
    assert first.read(later) == records and [each["id"] for each in first.status()["jobs"]] == [job]
    first("backup", tmp_path / "again")
    second("delete", later)
    assert second.status(restored(second, tmp_path / "again"))["former_ids"] == [job, later]


def test_a_restore_gives_back_a_job_of_which_only_witnesses_are_left(tmp_path, nodes):  # noqa: F811
    cluster, place = nodes(3).init().start(0, 1), tmp_path / "saved"
    job = cluster.trace(write_job(tmp_path, **SMALL))
    records = cluster.read(job)
    cluster("backup", place)
    cluster.start(2)
    until(lambda: any(path.stat().st_size for path in cluster.root.glob(f"2/{job}.job")), "the newcomer notes its end")
    cluster.kill()
    witness = (cluster.root / f"2/{job}.job").read_bytes()
    (cluster.root / f"2/{job}.job").write_bytes(witness[witness.rindex(b"TwPaper1") :])  # whatever else it has got
    for path in cluster.root.glob(f"2/{job}-*"):
        path.unlink()
    for name in "01":
        shutil.rmtree(cluster.root / name)
    cluster.start()("forget", "--absent")
    until(lambda: "etcd has lost it" in cluster("status", job, expect=None).stderr, "the job is lost")

    back = restored(cluster, place)
    assert cluster.read(job) == records
    assert f"restored as job {back}" in cluster("delete", job, expect=2).stderr
    cluster("backup", place)
    cluster("delete", back)
    until(lambda: cluster.status()["healthy"], "nothing is left of either life")


def test_a_move_takes_back_a_note_from_before_a_restore(tmp_path, nodes):  # noqa: F811
    cluster, place = nodes(3).init().start(), tmp_path / "saved"
    job = cluster.trace(write_job(tmp_path, **SMALL), "--set", "copies=2")
    records = cluster.read(job)
    cluster("backup", place)
    for name in "01":
        copy_files(cluster.root / name, tmp_path / "before" / name)
    cluster("delete", job)
    until(lambda: any(job in path.read_text() for path in cluster.root.glob("2/deleted.jobs")), "it is noted")
    cluster.kill()
    for name in "01":
        shutil.rmtree(cluster.root / name)
        (tmp_path / "before" / name).rename(cluster.root / name)
    cluster.start(0, 1)("forget", "--absent")
    cluster("restore", place)
    assert [each["id"] for each in cluster.status()["jobs"]] == [job]
    cluster.kill()
    cluster.deal()
    assert cluster.start().read(job) == records


@pytest.mark.parametrize("how", [[], ["--backup", "--drop"]], ids=["move", "back-up"])
def test_a_move_keeps_a_deletion_that_followed_a_restore(tmp_path, nodes, how):  # noqa: F811
    cluster, place = nodes(3).init().start(), tmp_path / "saved"
    job = cluster.trace(write_job(tmp_path, **SMALL), "--set", "copies=3")
    cluster("backup", place)
    cluster("restore", place)
    cluster.kill(2)
    cluster("delete", job)
    cluster.kill()
    cluster.deal(*how)
    cluster.start()
    until(lambda: not any(cluster.root.glob(f"*/{job}*")), "nothing is left of it")
    assert not cluster.status()["jobs"]


def test_a_repeat_drops_each_file_from_the_cache_before_it_rereads_it(cluster, tmp_path):
    job, place, log = cluster.trace(write_job(tmp_path, **SMALL)), tmp_path / "saved", tmp_path / "calls"
    cluster("backup", place, job)
    pack = next(place.glob("*/*.results"))
    strace = ["strace", "-f", "-o", log, f"-P{pack}", "-e", "trace=fadvise64,pread64"]
    subprocess.run([*strace, BINARY, "backup", place, job, "--cluster", cluster.file], check=True)
    before, read, _ = log.read_text().partition("pread64")
    assert read and "POSIX_FADV_DONTNEED" in before


def test_a_back_up_succeeds_while_no_job_could_run(tmp_path, nodes):  # noqa: F811
    cluster = nodes().init().start()
    job = cluster.trace(write_job(tmp_path, **SMALL))
    cluster.kill(1)
    until(lambda: "too few nodes" in cluster.status()["trouble"], "the other is missed")
    assert job in cluster("backup", tmp_path / "saved").stdout


@pytest.mark.parametrize("version", ["0.13.0", "0.15.0"])
def test_an_earlier_versions_seeds_are_backed_up(start_cluster, tmp_path, version):
    archive = golden.ARCHIVES / f"folders/{version}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    cluster = start_cluster(3)
    cluster("restore", tmp_path / "cluster")
    assert "seeds" not in cluster("backup", tmp_path / "saved").stderr
    assert any(tmp_path.glob("saved/*/*.seeds"))
