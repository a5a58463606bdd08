"""A job that crashes one node after another is failed. What is done to nodes from outside never counts."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import harness
import pytest
import wind_files
from harness import BINARY, GatedJob, Reference, command_line, until, write_job


def preloading(folder, *names):
    library = folder / f"{'-'.join(names)}.so"
    sources = [Path(__file__).with_name(f"{name}.c") for name in names]
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, *sources], check=True)
    return {"LD_PRELOAD": str(library)}


@pytest.fixture
def poisoned(tmp_path):
    """An environment in which nodes crash on opening segv.nc or abort.nc."""
    return preloading(tmp_path, "poison")


def write_poison(folder, name):
    winds = wind_files.flat_winds()
    wind_files.write(folder / name, winds)
    return wind_files.write_job(folder, winds)


def living(cluster):
    return sum(bool(command_line(pid)) for pid in cluster.pids())


def notes(cluster):
    return list(cluster.folder.glob("nodes/*/data/*.crash"))


@pytest.mark.parametrize(("file", "cause"), [("segv.nc", "SIGSEGV"), ("abort.nc", "SIGABRT")])
def test_a_job_that_crashes_every_node_fails_when_they_return(start_cluster, poisoned, tmp_path, file, cause):
    cluster = start_cluster(2, env=poisoned)
    job_id = cluster.submit(write_poison(tmp_path, file))

    def failed():
        cluster.up(env=poisoned)
        status = cluster("status", job_id, "--json", expect=None)
        assert status.returncode == 0 or living(cluster) == 0  # `up` may have come just before the crashes
        return status.returncode == 0 and json.loads(status.stdout)["state"] == "failed"

    until(failed, "the job fails")
    assert cause in cluster("wait", job_id, expect=1).stderr
    cluster.down()
    crashes = {note: note.stat().st_mtime_ns for note in notes(cluster)}
    assert len(crashes) == 2

    cluster.up(env=poisoned)
    sound = write_job(tmp_path, "jet")
    assert cluster.status(cluster.trace(sound))["digest"] == Reference(sound).digest
    assert cluster.status(job_id)["state"] == "failed"
    assert living(cluster) == 2 and crashes == {note: note.stat().st_mtime_ns for note in notes(cluster)}


def test_it_fails_with_no_restart_and_spares_the_other_nodes(start_cluster, poisoned, tmp_path):
    cluster = start_cluster(12, env=poisoned)
    job_id = cluster.submit(write_poison(tmp_path, "segv.nc"))
    assert "crashed the nodes at" in cluster("wait", job_id, expect=1).stderr
    sound = write_job(tmp_path, "jet")
    assert cluster.status(cluster.trace(sound))["digest"] == Reference(sound).digest
    assert 2 <= len(notes(cluster)) == 12 - living(cluster)


def test_it_fails_though_the_clocks_are_far_apart(start_cluster, tmp_path):
    cluster = start_cluster(12, env=preloading(tmp_path, "poison", "skew"))
    job_id = cluster.submit(write_poison(tmp_path, "segv.nc"))
    assert "crashed the nodes at" in cluster("wait", job_id, "--timeout", 120, expect=1).stderr


def test_it_fails_though_the_program_has_been_removed(start_cluster, poisoned, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(harness, "BINARY", shutil.copy(BINARY, tmp_path))
        cluster = start_cluster(12, env=poisoned)
    (tmp_path / BINARY.name).unlink()
    job_id = cluster.submit(write_poison(tmp_path, "segv.nc"))
    assert "crashed the nodes at" in cluster("wait", job_id, "--timeout", 120, expect=1).stderr


def test_a_repair_that_crashes_nodes_stops_though_the_job_was_done_by_a_later_clock(start_cluster, poisoned, tmp_path):
    cluster = start_cluster(2, env=preloading(tmp_path, "skew"))
    job_id = cluster.trace(write_poison(tmp_path, "segv.nc"))
    cluster.down()
    for chunks in cluster.folder.glob("nodes/*/data/*.chunks"):
        chunks.unlink()

    def stopped():
        harness.tidewright("up", "--dir", cluster.folder, env=poisoned, expect=None)  # nodes may crash under it
        return "crashed the nodes at" in cluster("status", job_id, expect=None).stdout

    until(stopped, "the repair stops")


def test_signals_from_outside_never_count(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job = GatedJob(tmp_path)
    job_id = job.start(cluster)
    for sent in (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS, signal.SIGKILL):
        for pid in cluster.pids():
            # The signal goes to the thread whose id is given, and the busiest is at the job's work.
            os.kill(max(threads_of(pid), key=processor_ticks), sent)
        until(lambda: living(cluster) == 0, "the nodes have died")
        cluster.up()
        until(lambda: cluster.status(job_id)["state"] == "running", "the job runs again")
    assert notes(cluster) == []
    job.let_through()
    assert cluster.wait(job_id)["digest"] == job.reference().digest


def threads_of(pid):
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def processor_ticks(thread):
    return int(Path(f"/proc/{thread}/task/{thread}/stat").read_text().rpartition(")")[2].split()[11])
