"""A new etcd awaits every listed disk, and only `begin` founds a cluster."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import GatedJob, Reference, tidewright, until, write_job
from test_moving_safely import nodes  # noqa: F401


def refusals(cluster, *commands):
    """What each says as it exits 1. They run at once, since each first waits some seconds."""
    with ThreadPoolExecutor(len(commands)) as pool:
        ended = list(pool.map(lambda command: cluster(*command, expect=1), commands))
    assert not any(each.stdout for each in ended)
    return [each.stderr for each in ended]


def disk_of(folder):
    return next(folder.glob("*.disk")).name[:16]


def test_wiped_machines_deny_no_job_and_found_nothing(nodes, tmp_path):  # noqa: F811
    cluster, job = nodes(4).init(), write_job(tmp_path)
    cluster.is_new = False
    cluster.start()
    assert "`tidewright begin`" in cluster("submit", job, expect=1).stderr
    cluster("begin")
    job_id = cluster.trace(job, "--set", "copies=3")
    cluster("begin")
    cluster.kill()
    lost = [disk_of(cluster.root / name) for name in "01"]
    for name in "01":
        shutil.rmtree(cluster.root / name)

    cluster.start(0, 1)
    for said in refusals(cluster, ("submit", job), ("status", job_id), ("delete", job_id)):
        assert "`tidewright begin`" in said
    cluster("forget", "--absent")
    assert not cluster.status()["healthy"]

    cluster.start(2, 3)
    for said in refusals(cluster, ("begin",), ("read", job_id)):
        assert "forget --absent" in said and all(disk in said for disk in lost)
    assert lost[0] in cluster("forget", cluster.addresses[0]).stdout
    assert lost[1] in cluster.status()["trouble"]
    cluster("forget", lost[1])
    cluster.wait(job_id)
    assert cluster.read(job_id) == Reference(job).csv


def test_a_move_awaits_the_nodes_that_alone_know_an_end_whoever_else_comes(nodes, tmp_path):  # noqa: F811
    cluster, job, gated = nodes(6).init().start(0, 1, 2, 3), write_job(tmp_path), GatedJob(tmp_path)
    deleted, cancelled = cluster.trace(job), gated.start(cluster)
    cluster.kill(2, 3)
    done = cluster.trace(job)
    cluster("cancel", cancelled)
    tidewright("delete", deleted, "--cluster", shutil.copy(cluster.file, tmp_path / "other.toml"))
    cluster.kill()
    gated.let_through()
    cluster("move", "--etcd", cluster.addresses[2], "--nodes", 4)

    cluster.start(2, 3, 4, 5)
    for said in refusals(cluster, *(("read", each) for each in (deleted, cancelled, done)), ("submit", job)):
        assert all(address in said for address in cluster.addresses[:2])
    status = cluster.status()
    assert (status["healthy"], status["jobs"], status["chunks_missing"]) == (False, [], None)

    cluster.start(0, 1)
    cluster.wait(done)
    assert cluster.read(done) == Reference(job).csv
    assert cluster.status(cancelled)["state"] == "cancelled"
    cluster("status", deleted, expect=2)


def test_a_node_that_was_forgotten_is_not_awaited(nodes, tmp_path):  # noqa: F811
    cluster = nodes(3).init().start()
    job_id = cluster.trace(write_job(tmp_path))
    cluster.kill()
    cluster.move()
    cluster.start()("drain", cluster.addresses[2])
    cluster.kill(2)
    cluster("forget", cluster.addresses[2])
    cluster.kill()
    shutil.rmtree(next(cluster.root.glob("0/generation-*/etcd")))
    cluster.start(0, 1).wait(job_id)
    until(lambda: cluster.status()["healthy"], "nobody is awaited")


def test_a_deleted_job_is_not_served_without_etcd_and_the_disks_that_noted_it(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_id = cluster.trace(write_job(tmp_path))
    cluster.up(nodes=4)
    for node in (0, 1):
        os.kill(cluster.pid(node), signal.SIGKILL)
    until(lambda: cluster("delete", job_id, expect=None).returncode != 1, "the others have noted the deletion")
    cluster.down()
    shutil.rmtree(cluster.folder / "etcd")
    for node in (2, 3):
        (cluster.node_folder(node) / "data").rename(tmp_path / f"away{node}")
    assert "forget --absent" in tidewright("up", "--dir", cluster.folder).stderr
    refusals(cluster, ("read", job_id), ("status", job_id))

    cluster.down()
    for node in (2, 3):
        shutil.rmtree(cluster.node_folder(node) / "data")
        (tmp_path / f"away{node}").rename(cluster.node_folder(node) / "data")
    cluster.up()("read", job_id, expect=2)


def test_up_founds_only_the_cluster_that_it_has_made(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.down()
    for disk in [cluster.folder / "etcd", *cluster.folder.glob("nodes/*/data")]:
        shutil.rmtree(disk)
    assert "`tidewright begin`" in tidewright("up", "--dir", cluster.folder).stderr
    cluster("submit", write_job(tmp_path), expect=1)
    cluster.begin().trace(write_job(tmp_path))
