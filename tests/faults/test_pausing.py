"""A job that cannot go on says why, and resumes by itself."""

import time

import census
import pytest
from product import until
from rig import frozen, kill


def stays_unfinished(trial, job):
    """Even with time to take every step."""
    job.hurry()
    for _ in range(5):
        time.sleep(1)
        assert trial.clients.status(job).get("state") != "done"


def submit_or_be_refused(trial):
    job = trial.write()
    answer = trial.clients.submit(job)
    assert job.id or (answer["exit"] == 1 and answer["error"])
    return [job] if job.id else []


@pytest.mark.parametrize("survivor", ["coordinator", "home"])
def test_one_node_is_too_few(local, survivor):
    with local(4) as trial:
        rig, job = trial.rig, trial.start()
        survivors = rig.in_role(survivor)
        with trial.fault(f"kill all but the {survivor}"):
            kill(rig.pids(node for node in rig.nodes if node not in survivors))
        assert "node" in trial.await_state(job, "paused")["reason"]
        stays_unfinished(trial, job)
        assert rig.call("wait", job.id, "--timeout", 1).returncode == 1
        accepted = submit_or_be_refused(trial)
        rig.up()
        for each in (job, *accepted):
            trial.finish(each)


def test_two_nodes_are_enough(local):
    with local(9) as trial:
        rig, job = trial.rig, trial.start(leg_s=0.2)
        with trial.fault("kill seven of nine"):
            kill(rig.pids(rig.nodes[:7]))
        trial.advance(job, legs=2)
        trial.finish(job)


@pytest.mark.parametrize("coordinator", ["lives", "dies"])
def test_etcd_loses_its_quorum(local, coordinator):
    with local(4) as trial:
        rig, job = trial.rig, trial.start()
        also = rig.pids(rig.in_role("coordinator")) if coordinator == "dies" else []
        with trial.fault("kill two members"):
            kill(rig.etcd_pids([0, 1]) + also)
        assert "etcd" in trial.await_state(job, "paused")["reason"]
        stays_unfinished(trial, job)
        assert trial.clients.read(job, (0, 8))["runs"], "nothing can be read without etcd"
        accepted = submit_or_be_refused(trial)
        rig.up()
        for each in (job, *accepted):
            trial.finish(each)


def test_all_of_etcd_is_paused(local):
    with local(4) as trial:
        job = trial.start()
        with trial.fault("pause etcd"), frozen(trial.rig.etcd_pids(range(3))):
            assert "etcd" in trial.await_state(job, "paused")["reason"]
        trial.await_state(job, "running")
        trial.advance(job)
        trial.finish(job)


def test_nodes_join_a_running_job_and_take_it_over(local):
    with local(3) as trial:
        rig, job = trial.rig, trial.start()
        with trial.fault("four nodes join"):
            rig.up(7)
        trial.advance(job, legs=8)
        assert any(entry["seconds"]["stepping"] > 0 for entry in rig.status()["nodes"] if entry["node"] >= 3)
        with trial.fault("kill the first three"):
            kill(rig.pids(range(3)))
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("how", ["down", "kill"])
def test_the_whole_cluster_stops_and_resumes_where_it_was(local, how):
    with local(5) as trial:
        rig, done, job = trial.rig, trial.trace(), trial.start()
        stored_until = trial.await_state(job, "running")["stored_until"]
        with trial.fault(f"{how} and up"):
            rig.down() if how == "down" else kill(rig.pids(rig.nodes) + rig.etcd_pids(range(3)))
            rig.up()
        trial.check_whole(done)
        assert trial.await_state(job, "running")["stored_until"] >= stored_until
        trial.advance(job)
        trial.finish(job)


def test_cancel_and_delete_hold_for_a_node_that_was_away(local):
    with local(4) as trial:
        rig, cancelled, deleted = trial.rig, trial.start(), trial.start()
        (node,) = rig.in_role("coordinator")
        with trial.fault("pause the coordinator"), frozen(rig.pids([node])):
            trial.advance(deleted, legs=1)
            assert trial.clients.end(cancelled, "cancel")["exit"] == 0
            assert trial.clients.end(deleted, "delete")["exit"] == 0
        cancelled.hurry()
        trial.trace()
        assert trial.clients.status(cancelled)["state"] == "cancelled"
        assert trial.clients.read(cancelled, (0, 8))["runs"]
        assert rig.call("status", deleted.id).returncode == 2
        until(lambda: not any(census.files_of(data, deleted.id) for data in rig.all_data()), "its files are gone")
