"""What clients see when the coordinator, etcd or the client itself goes away."""

import os
import shutil
import signal
import subprocess

import pytest
from harness import BINARY, PATIENCE_S, GatedJob, Reference, command_line, until, write_job


def coordinator_pid(cluster):
    status = until(lambda: (s := cluster.status())["coordinator"] is not None and s, "there is a coordinator")
    address = status["nodes"][status["coordinator"]]["address"].encode()
    (pid,) = (pid for pid in cluster.pids() if address in command_line(pid))
    return pid


def start(*arguments, **options):
    return subprocess.Popen([str(part) for part in (BINARY, *arguments)], stdin=subprocess.DEVNULL, **options)


def test_wait_outlasts_a_paused_coordinator_a_killed_one_and_a_restart(start_cluster, tmp_path):
    cluster, job = start_cluster(4), GatedJob(tmp_path)
    job_id = job.start(cluster)
    waiting = start("wait", job_id, "--cluster", cluster.file, "--timeout", PATIENCE_S, stderr=subprocess.PIPE)
    until(lambda: b"%" in waiting.stderr.readline(), "wait shows progress")

    for fault in (signal.SIGSTOP, signal.SIGKILL):
        os.kill(victim := coordinator_pid(cluster), fault)
        until(lambda victim=victim: coordinator_pid(cluster) != victim, "another node coordinates")
    cluster.down()
    assert waiting.poll() is None
    job.let_through()
    cluster.up()
    waiting.communicate(timeout=PATIENCE_S)
    assert waiting.returncode == 0
    assert cluster.status(job_id)["digest"] == job.reference().digest


def test_without_etcd_or_a_coordinator_jobs_pause_and_results_can_be_read(start_cluster, tmp_path):
    cluster, job, file = start_cluster(4), GatedJob(tmp_path), write_job(tmp_path)
    done, running = cluster.trace(file), job.start(cluster)
    coordinator = coordinator_pid(cluster)
    for pid in [*cluster.etcd_pids(), coordinator]:
        os.kill(pid, signal.SIGKILL)

    status = cluster.status(running)
    assert status["state"] == "paused" and "etcd" in status["reason"]
    assert cluster.read(done) == Reference(file).csv
    assert "etcd" in cluster("submit", file, expect=1).stderr

    job.let_through()
    cluster.up()
    assert cluster.wait(running)["digest"] == job.reference().digest
    assert len(cluster.status()["jobs"]) == 2


def test_wait_takes_no_word_but_a_coordinators_that_a_job_is_done(start_cluster, tmp_path):
    """The other nodes remember it as done, and cannot know that it has lost copies since."""
    cluster = start_cluster(4)
    job_id, coordinator = cluster.trace(write_job(tmp_path)), coordinator_pid(cluster)
    node = cluster.pids().index(coordinator)
    for pid in [*cluster.etcd_pids(), coordinator]:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not command_line(coordinator), "the coordinator has gone")
    shutil.rmtree(cluster.node_folder(node) / "data")

    cluster("wait", job_id, "--timeout", 8, expect=1)
    cluster.up().wait(job_id)
    cluster("verify", job_id)


def test_without_a_coordinator_status_counts_the_copies_of_a_done_job(start_cluster, tmp_path):
    cluster, file = start_cluster(2), write_job(tmp_path)
    job_id, coordinator = cluster.trace(file), coordinator_pid(cluster)
    for pid in [*cluster.etcd_pids(), coordinator]:
        os.kill(pid, signal.SIGKILL)

    until(lambda: cluster.status(job_id)["digest"], "the other node tells that it has been done")
    for status in (cluster.status(job_id), *cluster.status()["jobs"]):
        assert status["state"] == "repairing" and "etcd" in status["reason"]
    assert cluster.read(job_id) == Reference(file).csv
    cluster.up()
    until(lambda: cluster.status(job_id)["state"] == "done", "both copies are back")


@pytest.mark.parametrize("end", [signal.SIGINT, signal.SIGKILL], ids=["interrupted", "killed"])
def test_run_leaves_nothing_behind(tmp_path, end):
    (scratch := tmp_path / "scratch").mkdir()
    out, env = tmp_path / "out.nc", os.environ | {"TMPDIR": str(scratch)}
    run = start("run", GatedJob(tmp_path).file, "--nodes", 2, "-o", out, env=env, stderr=subprocess.PIPE)
    until(lambda: b"%" in run.stderr.readline(), "run shows progress")
    pids = [int(file.read_text()) for file in scratch.glob("*/*/*/pid")]
    assert len(pids) > 2

    run.send_signal(end)
    run.communicate(timeout=PATIENCE_S)  # its standard error is open until it has been cleaned up after
    assert run.returncode != 0 and not out.exists()
    assert not list(scratch.iterdir())
    assert not any(bytes(scratch) in part for pid in pids for part in command_line(pid))


@pytest.mark.parametrize(("to_child", "to_run"), [(signal.SIGTERM, signal.SIGKILL), (signal.SIGKILL, signal.SIGTERM)])
def test_run_leaves_nothing_behind_though_its_janitor_is_signalled_too(tmp_path, to_child, to_run):
    """As by `pkill tidewright`."""
    (scratch := tmp_path / "scratch").mkdir()
    env = os.environ | {"TMPDIR": str(scratch)}
    run = start("run", GatedJob(tmp_path).file, "--nodes", 2, "-o", tmp_path / "out.nc", env=env, stderr=subprocess.PIPE)
    until(lambda: b"%" in run.stderr.readline(), "run shows progress")
    pids = [int(file.read_text()) for file in scratch.glob("*/*/*/pid")]
    others = {int(name) for name in os.listdir("/proc") if name.isdigit()} - {run.pid}
    (janitor,) = (pid for pid in others if command_line(pid) == command_line(run.pid))

    os.kill(janitor, to_child)
    run.send_signal(to_run)
    run.communicate(timeout=PATIENCE_S)
    left, running = list(scratch.iterdir()), [pid for pid in pids if any(bytes(scratch) in part for part in command_line(pid))]
    for folder in left:
        subprocess.run([BINARY, "down", "--dir", folder], check=False)
    assert not left and not running


def test_run_under_nohup_outlasts_its_terminal(tmp_path):
    job, out = GatedJob(tmp_path), tmp_path / "out.nc"
    with subprocess.Popen(["nohup", BINARY, "run", job.file, "--nodes", "2", "-o", out], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
        until(lambda: b"%" in run.stderr.readline(), "run shows progress")
        run.send_signal(signal.SIGHUP)
        job.let_through()
        run.communicate(timeout=PATIENCE_S)
    assert run.returncode == 0 and out.exists()
