"""Faults in clusters that use gateways (from 129 nodes), and cuts that leave some links.

They need about 16 cores, so `make test` leaves them out. Name this file to pytest. All namespaces share the kernel's
one table of neighbours, so raise net.ipv4.neigh.default.gc_thresh3 to the square of the nodes.
"""

import random
import time

import jobs
import pytest
from machines import apart, one_way
from rig import frozen, kill, repeating

SIZES = [72, 289]


def advance(trial, job, what):
    began = time.monotonic()
    trial.advance(job)
    print(f"{what}: advanced in {time.monotonic() - began:.1f} s")


def by_id(rig):
    return [entry["node"] for entry in rig.status()["nodes"]]


@pytest.mark.parametrize("nodes", SIZES)
def test_gateways_are_killed_paused_and_restarted(local, nodes):
    with local(nodes) as trial:
        rig, job = trial.rig, trial.start(physics="walkers", flow="gyre", leg_s=0.2)
        ring, dice = by_id(rig), random.Random(nodes)
        advance(trial, job, "no fault")
        with trial.fault("kill the coordinator's group, and one node in nine"):
            kill(rig.pids({*rig.in_role("coordinators_group"), *ring[4::9]}))
        advance(trial, job, "killed")
        with trial.fault("pause a tenth"), frozen(rig.pids(dice.sample(ring, nodes // 10))):
            advance(trial, job, "paused")
        with trial.fault("restart the dead"):
            rig.up()
        advance(trial, job, "restarted")
        with trial.fault("kill a third"):
            kill(rig.pids(dice.sample(ring, nodes // 3)))
        advance(trial, job, "killed")
        trial.finish(job)


@pytest.mark.parametrize("nodes", SIZES)
def test_a_third_is_cut_off_and_connections_are_reset(separate, nodes):
    with separate(nodes) as trial:
        rig, job = trial.rig, trial.start(jobs.on_files, leg_s=0.2)
        dice = random.Random(nodes)
        advance(trial, job, "no fault")
        side = dice.sample([node for node in rig.nodes if node not in rig.etcd_nodes[1:]], nodes // 3)
        with trial.fault("cut off a third"):
            rig.block(apart(side, [node for node in rig.nodes if node not in side]))
            advance(trial, job, "cut")
            assert rig.packets_blocked() > 0
            rig.heal()

        def reset():
            with trial.fault("reset the connections of five nodes"):
                rig.block(apart(dice.sample(rig.nodes, 5), rig.nodes), "reject with tcp reset")
                rig.heal()
            time.sleep(2)

        with repeating(reset):
            advance(trial, job, "resets")
        trial.finish(job)


@pytest.mark.parametrize("cut", ["both_ways", "deaf", "mute", "with_coordinator", "from_coordinator"])
@pytest.mark.parametrize("nodes", [16, *SIZES])
def test_a_few_are_cut_for_good_from_many_but_not_all(separate, nodes, cut):
    with separate(nodes) as trial:
        rig, job = trial.rig, trial.start(leg_s=0.2)
        dice, (coordinator,) = random.Random(nodes), rig.in_role("coordinator")
        advance(trial, job, "no fault")
        others = [node for node in rig.nodes if node != coordinator and node not in rig.etcd_nodes]
        dice.shuffle(others)
        few, many = others[:3], others[3:][: nodes * 2 // 3]
        few += [coordinator] * (cut == "with_coordinator")
        many += [coordinator] * (cut == "from_coordinator")
        with trial.fault(f"cut {few} from {len(many)} others"):
            rig.block({"deaf": one_way(many, few), "mute": one_way(few, many)}.get(cut, apart(few, many)))
        for _ in range(3):
            advance(trial, job, "cut")
        trial.finish(job)
        assert rig.packets_blocked() > 0
        for node in few:
            answer = trial.clients.read(job, (0, 100), place=node)
            assert answer["exit"] == 0, answer["error"]


def absences(rig):
    return sum(rig.data(node).with_name("log").read_text().count(" is absent: ") for node in rig.nodes)


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"])
@pytest.mark.parametrize("nodes", [72, 132])
def test_the_view_settles_though_the_coordinator_and_a_few_are_cut_from_most(separate, nodes, verdict):
    with separate(nodes) as trial:
        rig, job = trial.rig, trial.start(leg_s=0.2)
        (coordinator,) = rig.in_role("coordinator")
        others = [node for node in rig.nodes if node != coordinator and node not in rig.etcd_nodes]
        random.Random(nodes).shuffle(others)
        few, many = [coordinator, *others[:3]], others[3:][: nodes * 2 // 3]
        with trial.fault(f"cut {few} from {len(many)} others"):
            rig.block(apart(few, many), verdict)
        job.hurry()
        time.sleep(35)
        trial.await_done(job)
        at_first = absences(rig)
        time.sleep(35)  # nodes on a detour try their gatherers again meanwhile
        later = absences(rig) - at_first
        print(f"called absent: {at_first} times at first, and {later} later")
        assert later == 0
        trial.finish(job)
