"""A note of a deletion ends the restores that came before it, and no later one."""

import shutil

import pytest
from harness import until, write_job
from test_backups import copy_files, delete_everywhere
from test_moving_safely import nodes  # noqa: F401

SMALL = {"particles": {"count": 20}}


def restored_beside_an_old_note(cluster, tmp_path):
    """Folders 0 and 1 have a job that `restore` has confirmed. Folder 2 notes an earlier deletion. All are stopped."""
    job = cluster.init().start().trace(write_job(tmp_path, **SMALL), "--set", "copies=3")
    records = cluster.read(job)
    cluster("backup", tmp_path / "saved")
    for name in "01":
        copy_files(cluster.root / name, tmp_path / "before" / name)
    cluster("delete", job)
    until(lambda: any(job in path.read_text() for path in cluster.root.glob("2/deleted.jobs")), "it is noted")
    cluster.kill()
    (cluster.root / "2").rename(tmp_path / "noted")
    for name in "01":
        shutil.rmtree(cluster.root / name)
        (tmp_path / "before" / name).rename(cluster.root / name)
    cluster.start()("forget", "--absent")
    cluster("restore", tmp_path / "saved")
    cluster.kill()
    shutil.rmtree(cluster.root / "2")
    (tmp_path / "noted").rename(cluster.root / "2")
    return job, records


@pytest.mark.parametrize("how", ["restore", "open"])
def test_a_void_note_leaves_no_job_out_of_a_copy_of_the_folders(tmp_path, nodes, how):  # noqa: F811
    job, records = restored_beside_an_old_note(cluster := nodes(3), tmp_path)
    if how == "restore":
        other = nodes(3, name="other").init().start()
        other("restore", cluster.root)
        assert other.read(job) == records
    else:
        cluster.deal("--backup", "--drop")
        assert cluster.start().read(job) == records


def test_a_node_that_never_had_the_deed_keeps_a_deletion(tmp_path, nodes):  # noqa: F811
    cluster = nodes(3).init().start(0, 1)
    job = cluster.trace(write_job(tmp_path, **SMALL))
    cluster("backup", tmp_path / "saved")
    cluster("restore", tmp_path / "saved")
    cluster.kill(1)
    delete_everywhere(cluster, job, [cluster.root / "0"])
    cluster.start(2)
    until(lambda: any(job in path.read_text() for path in cluster.root.glob("2/deleted.jobs")), "it is noted")
    cluster.kill()
    shutil.rmtree(cluster.root / "0")
    cluster.start()("forget", "--absent")
    cluster("status", job, expect=2)


def test_a_former_id_is_read_without_etcd(tmp_path, nodes):  # noqa: F811
    first = nodes(3, name="first").init().start()
    job = first.trace(write_job(tmp_path, **SMALL), "--set", "copies=3")
    records = first.read(job)
    first("backup", tmp_path / "saved")
    first.kill()
    cluster = nodes(4)
    cluster.root.mkdir(parents=True)
    cluster("init", "--etcd", ",".join(cluster.addresses[:3]))
    cluster.start().begin()
    cluster("restore", tmp_path / "saved")
    assert cluster.read(job) == records
    cluster.kill(1, 2)
    assert cluster.read(job) == records
