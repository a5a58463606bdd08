"""Deletions that are noted where this cluster cannot place them. Some are known issues."""

import shutil
import subprocess
import time

import pytest
from harness import BINARY, write_job
from test_backups import back_up, copy_files, delete_everywhere
from test_moving_safely import nodes  # noqa: F401
from test_promises_kept_in_part import BrokenPromise, known_issue


def mark_as_opened_by_0_13_0(backup):
    """Its marks had no suffix, and its notes had the original's seal."""
    for mark in backup.root.glob("*/opened-*.sealed"):
        mark.rename(mark.with_suffix(""))


def notes_of_an_old_backup(tmp_path, make):
    live = make().init().start()
    job = live.trace(write_job(tmp_path))
    twin, backup = (back_up(live, make(name=name)) for name in ("twin", "backup"))
    live.kill()
    twin.deal()
    twin.start().wait(job)
    delete_everywhere(twin, job, list(twin.root.glob("[01]")))
    twin.kill()
    backup.deal("--backup")
    mark_as_opened_by_0_13_0(backup)
    shutil.copy(twin.root / "0/deleted.jobs", backup.root / "0")
    return live, job, backup.root / "0"


def test_files_of_a_backup_that_0_13_0_opened_erase_no_job_of_a_running_original(tmp_path, nodes):  # noqa: F811
    live, job, folder = notes_of_an_old_backup(tmp_path, nodes)
    live.start()
    for path in (*folder.glob("opened-*"), folder / "deleted.jobs"):
        shutil.copy(path, live.root / "0")
    time.sleep(7)  # a node lists its folder every 5 s
    live("verify", job)


@known_issue("old-back-up-notes")
def test_nor_do_its_notes_alone(tmp_path, nodes):  # noqa: F811
    live, job, folder = notes_of_an_old_backup(tmp_path, nodes)
    shutil.copy(folder / "deleted.jobs", live.root / "0")
    if live.start()("status", job, expect=None).returncode == 2:
        raise BrokenPromise("the job is erased")


@known_issue("revived-by-forget")
def test_a_deletion_outlives_every_disk_that_noted_it(tmp_path, nodes):  # noqa: F811
    cluster = nodes(4).init().start()
    job = cluster.trace(write_job(tmp_path), "--set", "copies=3")
    cluster.kill(2, 3)
    cluster("delete", job)
    cluster.kill()
    for name in "01":
        shutil.rmtree(cluster.root / name)
    cluster.start()("forget", "--absent")
    if cluster("status", job, expect=None).returncode != 2:
        raise BrokenPromise("the job is back")


@known_issue("blind-new-etcd")
def test_a_new_etcd_awaits_disks_that_joined_while_all_that_are_here_were_away(tmp_path, nodes):  # noqa: F811
    cluster = nodes(4).init().start(0, 1)
    cluster.kill()
    for name in "01":  # as if they were away from here on
        copy_files(cluster.root / name, tmp_path / "before" / name)
    job = cluster.start().trace(write_job(tmp_path))
    cluster.kill()
    for name in "01":
        shutil.rmtree(cluster.root / name)
        (tmp_path / "before" / name).rename(cluster.root / name)
    if cluster.start(0, 1)("status", job, expect=None).returncode == 2:
        raise BrokenPromise("the job is denied")


@known_issue("full-old-back-up")
def test_a_backup_that_0_13_0_opened_starts_on_a_full_disk(tmp_path, nodes):  # noqa: F811
    live = nodes().init().start()
    live("delete", live.trace(write_job(tmp_path)))
    backup = back_up(live, nodes(name="backup"))
    backup.deal("--backup")
    mark_as_opened_by_0_13_0(backup)
    folder = (backup.root / "1").rename(tmp_path / "full")
    (backup.root / "1").mkdir()
    script = 'mount -t tmpfs -o size=1m,mode=700 none "$1" && cp -a "$0/." "$1" && { cat /dev/zero >"$1/x"; shift; exec "$@"; }'
    line = [BINARY, *backup.line(1), "--cluster", backup.file]
    told = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, folder, backup.root / "1", "timeout", "3", *line],
        capture_output=True,
        text=True,
        check=False,
    )
    if "Operation not permitted" in told.stderr:
        pytest.skip("mounting needs to be root")
    if told.returncode == 1 and "deleted.jobs" in told.stderr:
        raise BrokenPromise(told.stderr)
    assert told.returncode == 124, told.stderr
