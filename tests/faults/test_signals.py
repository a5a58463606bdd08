"""Any node, in any role, is killed, paused or slowed. The others carry on without it."""

import itertools
import signal
import time

import jobs
import pytest
from product import until
from rig import frozen, is_running, kill, repeating, send, slowed

ROLES = ("gateway", "home", "holder", "coordinator", "coordinators_group", "other_group", "etcd_member", "etcd_leader")
PAUSE_S = 30


def pids_in_role(rig, role):
    if role.startswith("etcd"):
        return rig.etcd_pids([(rig.etcd_leader() + (role == "etcd_member")) % 3])
    return rig.pids(rig.in_role(role))


@pytest.mark.parametrize("role", ROLES)
def test_killed_for_good(local, role):
    with local(9) as trial:
        # With few shards, some nodes are only holders, and some only step and relay.
        job = trial.start(shards=3 if role in ("gateway", "holder") else None)
        pids = pids_in_role(trial.rig, role)
        with trial.fault(f"kill {role}"):
            kill(pids)
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("role", ROLES)
def test_paused_for_30_seconds(local, role):
    with local(9) as trial:
        job = trial.start(shards=3 if role in ("gateway", "holder") else None)
        pids = pids_in_role(trial.rig, role)
        with trial.fault(f"pause {role}"), frozen(pids):
            wake_at = time.monotonic() + PAUSE_S
            trial.advance(job)
            time.sleep(max(wake_at - time.monotonic(), 0))
        trial.advance(job, legs=2)
        trial.rig.await_ready()
        trial.finish(job)
        assert all(map(is_running, pids))


def test_a_coordinator_sleeps_through_done_and_the_next_job(local):
    with local(5) as trial:
        first = trial.start()
        with trial.fault("pause coordinator"), frozen(pids_in_role(trial.rig, "coordinator")):
            trial.advance(first)
            trial.finish(first)
            second = trial.start()
        trial.advance(second)
        trial.finish(second)
        trial.finish(first)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=lambda number: number.name)
def test_one_coordinator_after_another_is_restarted(local, number):
    with local(5) as trial:
        job = trial.start()
        for _ in range(4):
            (pid,) = pids_in_role(trial.rig, "coordinator")
            with trial.fault("restart coordinator"):
                send([pid], number)
                until(lambda pid=pid: not is_running(pid), "the node has stopped")
                trial.rig.up()
            trial.advance(job, legs=1)
        trial.finish(job)


@pytest.mark.parametrize("role", ["home", "coordinator", "etcd_leader"])
def test_ten_times_slower(local, role):
    with local(9) as trial:
        job = trial.start()
        with trial.fault(f"slow {role}"), slowed(pids_in_role(trial.rig, role)):
            trial.advance(job, legs=8)
            trial.finish(job)


def test_slowness_wanders(local):
    """Only one node is slow at a time, but each has a turn within a few legs."""
    with local(6) as trial:
        rig, job = trial.rig, trial.start(leg_s=6)
        turns = itertools.cycle(rig.nodes)

        def take_a_turn():
            with slowed(rig.pids([next(turns)])):
                time.sleep(3)

        with trial.fault("slow each node in turn"), repeating(take_a_turn):
            trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("days", [400, -400], ids=["ahead", "back"])
def test_clocks_jump(local, days):
    with local(5) as trial:
        rig, job = trial.rig, trial.start()
        (coordinator,) = rig.in_role("coordinator")
        with trial.fault("the coordinator's clock jumps"):
            rig.tamper([coordinator], "clock", days * 86400)
        trial.advance(job)
        with trial.fault("every clock jumps, and the coordinator dies"):
            rig.tamper(rig.nodes, "clock", days * 86400)
            kill(rig.pids([coordinator]))
        trial.advance(job)
        trial.finish(job)
        assert any(rig.tampered_with(node) for node in rig.nodes)


@pytest.mark.parametrize(
    "options",
    [{"kind": jobs.on_files}, {"physics": "walkers", "flow": "gyre"}, {"flow": "vortices", "members": 3}],
    ids=["netcdf", "walkers", "ensemble"],
)
def test_other_kinds_of_job(local, options):
    with local(9) as trial:
        rig, job = trial.rig, trial.start(**options)
        with trial.fault("kill a group"):
            kill(pids_in_role(rig, "other_group"))
        trial.advance(job)
        with trial.fault("pause a home"), frozen(pids_in_role(rig, "home")):
            trial.advance(job)
        with trial.fault("kill the coordinator, and restart everyone"):
            kill(pids_in_role(rig, "coordinator"))
            rig.up()
        trial.advance(job)
        trial.finish(job)


def test_homes_that_are_short_of_memory_sleep_and_are_killed(local):
    with local(4) as trial:
        rig, job = trial.rig, trial.start(jobs.thinned)
        with trial.fault("pause a home"), frozen(rig.pids(rig.in_role("home"))):
            trial.advance(job)
        trial.advance(job)
        with trial.fault("kill a home"):
            kill(rig.pids(rig.in_role("home")))
        trial.advance(job)
        trial.finish(job)
