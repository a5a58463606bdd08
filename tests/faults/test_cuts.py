"""Faults while a cut moves particles, while nodes pass between members, and while particles are being released.

The logs must show that the cuts were made, and that particles were lost and released again.
"""

import itertools
import re
import time

import jobs
import machines
import pytest
from product import tidewright, until
from rig import frozen, kill
from trial import STALL_S

CUT, RELEASED_AGAIN = r"cut \d+, since ", "so they start again"
UNEQUAL = {"physics": "unequal", "members": 6, "leg_s": 0.25}
# Such a job lasts over a minute by the clock, which leaves room for four waits and their faults.
WAIT_FOR_A_CUT_S = 8


def next_cut(trial):
    """Returns the coordinator within milliseconds of its making a cut.

    Work that stays even needs no cut. But a new coordinator always makes one, so the lead is then taken away in etcd.
    That harms no node and no link.
    """
    rig = trial.rig
    before = rig.count_in_logs(CUT)

    def within(seconds):
        deadline = time.monotonic() + seconds
        while not (new := rig.count_in_logs(CUT) - before) and time.monotonic() < deadline:
            time.sleep(0.002)
        return new

    if not (new := within(WAIT_FOR_A_CUT_S)):
        with trial.fault("depose the coordinator"):
            until(lambda: any(rig.etcd(member, "del", "lead/holder") for member in range(3)), "etcd answers")
            new = within(STALL_S)
    assert new, "no cut was made"
    return next(iter(new))


def another(rig, node, turn):
    others = [each for each in rig.nodes if each != node]
    return others[turn % len(others)]


def start(trial, *settings, **options):
    job = trial.write(**options)
    job.settings = settings
    return trial.start_members(job)


def was_logged(trial, pattern):
    return trial.rig.count_in_logs(pattern).total()


def await_logged(trial, pattern, times=1):
    until(lambda: was_logged(trial, pattern) >= times, f"the logs say {pattern!r}", STALL_S)


@pytest.mark.parametrize("victim", ["coordinator", "other"])
@pytest.mark.parametrize("harm", ["kill", "pause"])
def test_a_node_fails_as_a_cut_is_made(local, harm, victim):
    with local(6) as trial:
        rig, job = trial.rig, start(trial, kind=jobs.with_a_late_member, **UNEQUAL)
        # Before any fault, since a new coordinator's first cut would take the member in for another reason.
        await_logged(trial, CUT + "a member has begun", times=2)
        released = 0  # only while a victim is away, since a particle may also be taken for lost by mistake
        # The pulse that bears the cut has yet to leave, is on its way, or has set the particles moving.
        for turn, delay_s in enumerate([0, 0.005, 0.02, 0.06]):
            coordinator = next_cut(trial)
            pids = rig.pids([coordinator if victim == "coordinator" else another(rig, coordinator, turn)])
            time.sleep(delay_s)
            with trial.fault(f"{harm} the {victim} {delay_s} s after a cut"), frozen(pids):
                if harm == "kill":
                    kill(pids)
                before = was_logged(trial, RELEASED_AGAIN)
                trial.trace_more(job)
                if turn == 3 and not released:  # a short pause may lose nothing
                    await_logged(trial, RELEASED_AGAIN, times=before + 1)
                released += was_logged(trial, RELEASED_AGAIN) - before
            rig.up()
        trial.finish(job)


def test_links_fail_as_a_cut_is_made(separate):
    """Resets lose the particles that are on their way, though no node is ever absent."""
    with separate(6) as trial:
        rig, job = trial.rig, start(trial, **UNEQUAL)
        for turn, verdict in enumerate(["reject with tcp reset", "drop"] * 2):
            coordinator = next_cut(trial)
            side = [coordinator if turn == 3 else another(rig, coordinator, turn)]
            with trial.fault(f"{verdict} to {side} after a cut"):
                rig.block(machines.one_way(rig.nodes, side), verdict)
                time.sleep(0.3 if turn % 2 == 0 else 3)
                until(rig.packets_blocked, "a packet is blocked", STALL_S)
                rig.heal()
            trial.trace_more(job)
        trial.finish(job)
        assert was_logged(trial, RELEASED_AGAIN)


def test_nodes_fail_as_waiting_members_begin(local):
    with local(5, threads=2) as trial:
        rig, job = trial.rig, start(trial, "tuning.teams=2", **UNEQUAL)
        for turn in itertools.count():
            if trial.await_status(job, bool, "status answers")["share_done"] > 0.55:
                break
            coordinator = next_cut(trial)
            pids = rig.pids([coordinator if turn % 2 else another(rig, coordinator, turn)])
            with trial.fault("kill or pause a node after a cut"), frozen(pids):
                if turn % 3 == 0:
                    kill(pids)
                trial.trace_more(job, 0.05)
            rig.up()
        trial.finish(job)
        assert was_logged(trial, CUT + "a member has begun") > 1


def test_nodes_fail_during_a_continuous_release(local):
    with local(5) as trial:
        rig, job = trial.rig, trial.start(physics="walkers", flow="gyre", release=[0.0, 4.0], leg_s=2)
        for role in ("home", "coordinator", "home"):
            with trial.fault(f"pause the {role}"), frozen(rig.pids(rig.in_role(role))):
                trial.advance(job)
            with trial.fault(f"restart the {role}"):
                kill(rig.pids(rig.in_role(role)))
                rig.up()
            trial.advance(job, legs=2)
        unborn = job.trajectories - len(trial.clients.read(job)["runs"])
        trial.finish(job)
        assert unborn > 0, "the release was over before the faults were"
        assert was_logged(trial, RELEASED_AGAIN)


def test_shards_wait_for_room_while_their_homes_fail(separate):
    with separate(5, options=["--particle-memory", "4MiB"]) as trial:
        rig, job = trial.rig, start(trial, "tuning.teams=6", shards=24, **UNEQUAL)
        for role in ("home", "coordinator"):
            with trial.fault(f"pause the {role}"), frozen(rig.pids(rig.in_role(role))):
                trial.trace_more(job)
            with trial.fault("kill a node for good"):
                kill(rig.pids([next(n for n in rig.nodes if n not in rig.etcd_nodes and rig.pids([n]))]))
            trial.trace_more(job)
        trial.finish(job)
        assert was_logged(trial, "must wait for room")


def test_a_grid_counts_each_step_once_though_nodes_fail_as_cuts_are_made(local, tmp_path):
    def digest(*command, **options):
        done = tidewright(*command, "--grid", "stay", "-o", tmp_path / f"{command[0]}.nc", **options)
        return re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1]

    with local(6) as trial:
        rig, job = trial.rig, trial.write(**UNEQUAL)
        with open(job.file, "a") as file:
            print('[[grid]]\nname = "stay"\nevery = 1.0\nx = [0, 1, 16]\ny = [0, 1, 16]', file=file)
        trial.start_members(job)
        for turn in range(4):
            coordinator = next_cut(trial)
            pids = rig.pids([coordinator if turn >= 2 else another(rig, coordinator, turn)])
            with trial.fault("kill or pause a node after a cut"), frozen(pids):
                if turn % 2 == 0:
                    kill(pids)
                trial.trace_more(job)
            rig.up()
        trial.finish(job)
        assert digest("export", job.id, "--cluster", rig.file) == digest("reference", job.file, env={"UNPACED": "1"})
        assert was_logged(trial, "so it is counted again")
