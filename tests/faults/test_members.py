"""Members of an ensemble share nodes, or wait their turn."""

import jobs
import pytest
from rig import empty_folder, frozen, kill

NODES, MEMBERS = 5, 6
# Two members share the middle node, in three waves. Six each have parts of one node or two.
AT_ONCE = {"waves": 2, "shared": MEMBERS}
KINDS = {"walkers": {"physics": "walkers", "flow": "gyre"}, "files": {"kind": jobs.on_files}}


def start(trial, at_once, kind):
    job = trial.write(members=MEMBERS, leg_s=0.4, **KINDS[kind])
    job.settings = (f"tuning.teams={at_once}",)
    return trial.start_members(job)


def wipe(rig, nodes):
    kill(rig.pids(nodes))
    for node in nodes:
        empty_folder(rig.data(node))
    rig.up()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("at_once", AT_ONCE)
def test_nodes_sleep_and_are_killed_one_by_one(local, at_once, kind):
    """Those that are killed stay dead, so the rest must take their homes and their reading."""
    with local(NODES, threads=3) as trial:
        rig, job = trial.rig, start(trial, AT_ONCE[at_once], kind)
        ids = {entry["id"]: entry["node"] for entry in rig.status()["nodes"]}
        with trial.fault("pause the middle node"), frozen(rig.pids([ids[NODES // 2]])):
            trial.trace_more(job)
        for role in ("coordinator", "home"):
            nodes = rig.in_role(role)
            with trial.fault(f"kill the {role}"):
                kill(rig.pids(nodes))
            trial.trace_more(job)
        trial.finish(job)


@pytest.mark.parametrize("kind", KINDS)
def test_the_first_wave_is_lost_during_the_second(local, kind):
    with local(NODES, threads=3) as trial:
        rig, job = trial.rig, start(trial, AT_ONCE["waves"], kind)
        assert not trial.clients.read(job, (job.trajectories - 8, job.trajectories))["runs"], "no member waits"
        before = trial.trace_until(job, 0.36)["share_done"]
        with trial.fault("wipe all nodes but one"):
            wipe(rig, rig.nodes[1:])
        trial.await_status(job, lambda status: 0 < status["share_done"] < before, "results are missed")
        trial.finish(job)


def test_all_nodes_restart_between_waves_and_more_join(local):
    with local(NODES, threads=3) as trial:
        rig, job = trial.rig, start(trial, AT_ONCE["waves"], "files")
        trial.trace_until(job, 0.32)
        with trial.fault("kill all, and start three more"):
            kill(rig.pids(rig.nodes))
            rig.up(NODES + 3)
        trial.trace_more(job)
        trial.finish(job)


def test_a_done_job_is_traced_again_in_waves(local):
    with local(NODES) as trial:
        rig, job = trial.rig, start(trial, AT_ONCE["waves"], "walkers")
        trial.finish(job)
        with trial.fault("wipe every node", after_done=True):
            wipe(rig, rig.nodes)
        trial.await_mended(job)


def test_pools_lose_a_node_the_coordinator_and_then_a_whole_pool(local):
    with local(6) as trial:
        rig, job = trial.rig, trial.write(members=3, leg_s=0.4, kind=jobs.on_files)
        job.settings = ("tuning.pool_nodes=2",)
        trial.start_members(job)
        ids = {entry["id"]: entry["node"] for entry in rig.status()["nodes"]}
        with trial.fault("pause a node"), frozen(rig.pids([ids[4]])):
            trial.trace_more(job)
        with trial.fault("restart the coordinator"):
            kill(rig.pids(rig.in_role("coordinator")))
            rig.up()
        trial.trace_more(job)
        with trial.fault("kill a pool for good"):
            kill(rig.pids([ids[1], ids[4]]))  # seats go to the pools in turn
        trial.finish(job)
        assert rig.count_in_logs(r"cut \d+ in pool 2, since").total() and rig.count_in_logs("are joined").total()
