"""Real data folders that are damaged, wiped, put back and filled."""

import os
import resource
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, Reference, command_line, until, write_job


def logs(cluster, node="*"):
    return sorted(cluster.folder.glob(f"nodes/{node}/data/*.chunks"))


def damage_every_chunk(path):
    with path.open("r+b") as file:
        damaged = bytearray(file.read())
        for at in range(300, len(damaged), 500):
            damaged[at] ^= 4
        file.seek(0)
        file.write(damaged)


def await_sound(cluster, job_id):
    until(lambda: cluster("verify", job_id, expect=None).returncode == 0, "the job verifies")


@pytest.fixture
def job(tmp_path):
    return write_job(tmp_path)


def test_verify_finds_a_flipped_bit_which_is_then_repaired(start_cluster, job):
    cluster = start_cluster(2)
    job_id = cluster.trace(job)
    assert " 0 damaged" in cluster("verify", job_id).stdout
    for path in logs(cluster, 1):
        damage_every_chunk(path)
    assert "intact on only one disk" in cluster("verify", job_id, expect=1).stderr
    await_sound(cluster, job_id)
    assert cluster.read(job_id) == Reference(job).csv


@pytest.mark.parametrize("harm", [damage_every_chunk, os.remove, lambda path: os.truncate(path, 1000)])
def test_a_read_is_whole_when_no_copy_is_left(start_cluster, job, harm):
    cluster = start_cluster(2)
    job_id = cluster.trace(job)
    for path in logs(cluster):
        harm(path)
    assert cluster.read(job_id) == Reference(job).csv
    await_sound(cluster, job_id)


def test_a_wiped_folder_and_an_old_one_are_filled_again(start_cluster, job, tmp_path):
    cluster = start_cluster(2)
    data = [cluster.node_folder(node) / "data" for node in range(2)]
    shutil.copytree(data[0], tmp_path / "old")
    job_id = cluster.trace(job)
    for node, replacement in ((1, None), (0, tmp_path / "old")):
        cluster.down()
        shutil.rmtree(data[node])
        if replacement:
            shutil.copytree(replacement, data[node])
        cluster.up()
        await_sound(cluster, job_id)
        assert cluster.read(job_id) == Reference(job).csv


def test_a_read_goes_round_a_paused_holder(start_cluster, job):
    cluster = start_cluster(4)
    job_id = cluster.trace(job)
    expected = Reference(job).csv
    for pid in cluster.pids():
        os.kill(pid, signal.SIGSTOP)
        try:
            assert cluster.read(job_id) == expected
        finally:
            os.kill(pid, signal.SIGCONT)


def test_delete_frees_the_disks(start_cluster, job):
    cluster = start_cluster(3)
    job_id = cluster.trace(job)
    assert logs(cluster)
    cluster("delete", job_id)
    until(lambda: not logs(cluster), "the job's files are gone")
    cluster("read", job_id, expect=2)


def test_a_full_disk_pauses_the_job_until_there_is_room(start_cluster, tmp_path):
    job = write_job(tmp_path, particles={"count": 4000})  # 2 MB of results, where 0.9 MB are free
    cluster = start_cluster(2)
    cluster.down()
    data = cluster.node_folder(1) / "data"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", data], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        (data / "ballast").write_bytes(bytes(7300 * 1024))
        cluster.up()
        job_id = cluster.submit(job)
        until(lambda: "full" in cluster.status(job_id)["reason"], "the job says that a disk is full")
        assert cluster.status(job_id)["state"] == "paused"
        (data / "ballast").unlink()
        assert cluster.wait(job_id)["digest"] == Reference(job).digest
        cluster("verify", job_id)
    finally:
        subprocess.run(["umount", "--lazy", data], check=True)


def test_a_limit_on_the_size_of_files_kills_no_node(start_cluster, tmp_path):
    cluster = start_cluster(2)
    pids = cluster.pids()
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (500_000, 500_000))
    job = write_job(tmp_path, time={"record_every": 0.02}, tuning={"leg_steps": 20, "shard_size": 250})
    job_id = cluster.submit(job)
    until(lambda: not all(map(command_line, pids)) or cluster.status(job_id)["state"] == "done", "the job has ended")
    assert all(map(command_line, pids))
    assert cluster.read(job_id) == Reference(job).csv


def test_verify_promises_no_repair_that_cannot_be_made(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_id = cluster.trace(write_job(tmp_path))
    os.kill(cluster.pid(1), signal.SIGKILL)
    until(lambda: "too few nodes" in cluster.status(job_id)["reason"], "the job lacks a node")
    told = cluster("verify", job_id, expect=1).stderr
    assert "too few nodes" in told and "by itself" not in told


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="custody-03")
def test_a_job_that_is_beyond_repair_holds_up_no_drain_of_a_restarted_bystander():
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=*NorThatOfABystanderThatHasRestarted"]
    ran = subprocess.run(
        [Path(BINARY).with_name("control_test"), *options], capture_output=True, text=True, check=False
    )
    if "may have files that it cannot see" in ran.stdout:
        raise TimeoutError("the drain waits")
    assert ran.returncode == 0, ran.stdout
