"""Real packets are dropped between network namespaces. Readers ask from every side."""

import random
import time

import jobs
import pytest
from machines import Machines, apart, one_way
from product import until, write_job
from rig import frozen, kill, repeating
from trial import STALL_S


def rest(rig, nodes):
    return [node for node in rig.nodes if node not in nodes]


def cut(trial, what, pairs):
    with trial.fault(what):
        trial.rig.block(pairs)


def heal(trial, job):
    assert trial.rig.packets_blocked() > 0, "the cut missed all traffic"
    trial.rig.heal()
    trial.rig.await_ready()
    trial.advance(job, legs=2)


def minority_with(rig, node):
    """Four of nine, with at most one member of etcd."""
    return [node, *rest(rig, [node, *rig.etcd_nodes])[:3]]


@pytest.mark.parametrize("ending", ["healed", "still_cut"])
@pytest.mark.parametrize("role", ["coordinator", "etcd_leader"])
def test_a_minority_is_cut_off(separate, role, ending):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        node = rig.etcd_nodes[rig.etcd_leader()] if role == "etcd_leader" else rig.in_role(role)[0]
        minority = minority_with(rig, node)
        cut(trial, f"cut off {minority}", apart(minority, rest(rig, minority)))
        trial.advance(job)
        if ending == "healed":
            heal(trial, job)
        trial.finish(job)
        # The minority still believes that the job is running.
        for node in minority:
            trial.clients.read(job, (0, job.trajectories // 4), place=node)


def test_most_nodes_are_cut_off_from_etcds_quorum(separate):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        few = [node for node in rig.etcd_nodes if node not in rig.in_role("coordinator")][:2]
        cut(trial, f"cut off {few}", apart(few, rest(rig, few)))
        trial.advance(job, legs=2)
        heal(trial, job)
        trial.finish(job)


def test_no_side_has_a_quorum(separate):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        cut(trial, "three sides", apart(rig.nodes[:3], rig.nodes[3:6], rig.nodes[6:]))
        trial.await_state(job, "paused")
        heal(trial, job)
        trial.finish(job)


@pytest.mark.parametrize("loss", ["deaf", "mute"])
@pytest.mark.parametrize("role", ["home", "coordinator"])
def test_one_way(separate, role, loss):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        nodes = rig.in_role(role)
        cut(trial, f"{role} is {loss}", one_way(rig.nodes, nodes) if loss == "deaf" else one_way(nodes, rig.nodes))
        trial.advance(job)
        heal(trial, job)
        trial.finish(job)


@pytest.mark.parametrize("link", ["to_coordinator", "in_group", "between_groups", "to_partner"])
def test_one_link_is_cut_until_the_end(separate, link):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        status = rig.status()
        # By node id, counted from the first of the coordinator's group. Groups are of three.
        own, rank = divmod(status["coordinator"], 3)
        ids = {
            "to_coordinator": (rank, (rank + 1) % 3),
            "in_group": (3, 4),
            "between_groups": (4, 7),
            "to_partner": (4, 8),
        }
        one, other = ([status["nodes"][(3 * own + id) % 9]["node"]] for id in ids[link])
        cut(trial, f"cut between {one} and {other}", apart(one, other))
        trial.advance(job, legs=8)
        trial.finish(job)
        assert rig.packets_blocked() > 0


def test_a_few_are_cut_from_most_until_the_end(separate):
    with separate(16) as trial:
        rig, job = trial.rig, trial.start()
        others = rest(rig, [*rig.in_role("coordinator"), *rig.etcd_nodes])
        few, most = others[-3:], others[:9]
        cut(trial, f"cut {few} from {most}", apart(few, most))
        trial.advance(job, legs=8)
        trial.finish(job)
        assert rig.packets_blocked() > 0


@pytest.mark.parametrize("coordinator_is", ["within_reach", "beyond_the_cut"])
def test_a_reader_is_cut_from_most_holders(separate, coordinator_is):
    with separate(9) as trial:
        rig, job = trial.rig, trial.trace()
        (coordinator,) = rig.in_role("coordinator")
        place = rest(rig, [coordinator, *rig.etcd_nodes])[0]
        # It must reach one of the nodes that the cluster file names, since it knows of no others.
        near = [next(node for node in rig.etcd_nodes if node != coordinator)]
        near += [coordinator] * (coordinator_is == "within_reach")
        with trial.fault(f"cut {place} from all but {near}", after_done=True):
            rig.block(apart([place], rest(rig, [place, *near])))
        answer = trial.clients.read(job, place=place)
        assert answer["exit"] == 0, answer["error"]
        assert rig.packets_blocked() > 0


def test_a_client_that_reaches_one_node_verifies_and_deletes(separate):
    with separate(6) as trial:
        rig, job = trial.rig, trial.trace()
        (coordinator,) = rig.in_role("coordinator")
        place = rest(rig, [coordinator, *rig.etcd_nodes])[0]
        near = next(node for node in rig.etcd_nodes if node != coordinator)
        with trial.fault(f"cut {place} from all but {near}", after_done=True):
            rig.block(apart([place], rest(rig, [place, near])))
        trial.clients.verify(job, must_pass=True, place=place)
        answer = trial.clients.end(job, "delete", place=place)
        assert answer["exit"] == 0, answer["error"]
        assert rig.packets_blocked() > 0


def test_a_readers_go_betweens_are_killed_and_paused(separate):
    with separate(9) as trial:
        rig, job = trial.rig, trial.trace()
        place, *go_betweens = rest(rig, [*rig.in_role("coordinator"), *rig.etcd_nodes])[:4]
        with trial.fault(f"cut {place} from most", after_done=True):
            rig.block(apart([place], rest(rig, [place, rig.etcd_nodes[0], *go_betweens])))

        def harm():
            node = random.choice(go_betweens)
            with trial.fault(f"pause {node}, and kill it", after_done=True), frozen(rig.pids([node])):
                time.sleep(1)
                kill(rig.pids([node]))
            rig.start([node])
            time.sleep(1)

        with repeating(harm):
            for _ in range(3):
                answer = trial.clients.read(job, place=place)
                assert answer["exit"] == 0, answer["error"]
        assert rig.packets_blocked() > 0


def test_a_coordinator_sleeps_among_readers_and_wakes_behind_a_cut_after_done(separate):
    """Its last check with etcd served many readers. It must not serve those who ask later."""
    with separate(6) as trial:
        rig, job = trial.rig, trial.start()
        (node,) = rig.in_role("coordinator")
        answers = []

        def read():
            answers.append(trial.clients.read(job, (0, 8), place=node))

        with repeating(read), repeating(read), repeating(read):
            until(lambda: len(answers) > 20, "readers are answered")
            with trial.fault(f"pause {node}, and cut it off"), frozen(rig.pids([node])):
                rig.block(apart([node], rest(rig, [node])))
                trial.advance(job)
                trial.await_done(job)
                late = [trial.clients.in_background(read) for _ in range(8)]
                time.sleep(0.3)
            for reader in late:
                reader.join()
        assert rig.packets_blocked() > 0


@pytest.mark.parametrize("role", ["home", "coordinator", "other_group"])
def test_flapping(separate, role):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start()
        nodes, dice = rig.in_role(role), random.Random(1)

        def flap():
            cut(trial, f"cut off {nodes}", apart(nodes, rest(rig, nodes)))
            time.sleep(dice.uniform(0.2, 2.5))
            rig.heal()
            time.sleep(dice.uniform(0.2, 1.5))

        with repeating(flap):
            trial.advance(job, legs=10)
        trial.advance(job, legs=2)
        trial.finish(job)


@pytest.mark.parametrize("kind", [jobs.synthetic, jobs.on_files])
def test_connections_are_reset_with_data_in_them(separate, kind):
    with separate(9) as trial:
        rig, job = trial.rig, trial.start(kind)
        dice, resets = random.Random(1), []

        def reset():
            nodes = dice.sample(rig.nodes, 3)
            with trial.fault(f"reset the connections of {nodes}"):
                rig.block(apart(nodes, rig.nodes), "reject with tcp reset")
                resets.append(rig.packets_blocked())
                rig.heal()
            time.sleep(1)

        with repeating(reset):
            trial.advance(job, legs=10)
            until(lambda: sum(resets) > 0, "a connection has been reset")
        trial.advance(job, legs=2)
        trial.finish(job)


def test_links_that_are_full_are_not_taken_for_cut(root, begin, tmp_path):
    """Chunks of 4 MiB take seconds to cross, and pulses and reports wait behind them."""
    trial = begin(Machines(tmp_path, 5))
    rig, steps = trial.rig, {"end": 1.2, "step": 0.001, "record_every": 0.001}
    file = write_job(trial.folder, time=steps, particles={"count": 2500}, tuning={"leg_steps": 300, "shard_size": 500})
    job = trial.submit(jobs.Job(file, 2500))
    trial.clients.watched.clear()
    trial.await_state(job, "done")
    rig.throttle("2mbit")
    kill(rig.pids(rest(rig, rig.etcd_nodes)[:1]))
    before = rig.count_in_logs("taking over as coordinator")
    trial.await_state(job, "repairing")
    time.sleep(50)
    assert (rig.count_in_logs("taking over as coordinator") - before).total() <= 3
    rig.throttle("1gbit")
    trial.await_state(job, "done")


def test_the_machine_of_etcds_leader_loses_large_packets(root, begin, tmp_path):
    trial = begin(Machines(tmp_path, 5))
    rig = trial.rig
    sick = [rig.etcd_nodes[rig.etcd_leader()]]
    rig.block(apart(sick, rest(rig, sick)), only="meta length > 1400")
    for number in range(3):
        job = jobs.Job(write_job(trial.folder, name=f"job{number}"), 1000)
        until(lambda job=job: trial.clients.submit(job) and job.id, "a job is accepted", STALL_S)
        trial.await_state(job, "done")
    assert rig.packets_blocked() > 0


def test_nor_does_a_link_that_loses_them_stop_two_members(root, begin, tmp_path):
    rig = begin(Machines(tmp_path, 3)).rig
    kill(rig.pids(rest(rig, [rig.etcd_leader()])[:1]))
    leader = rig.etcd_leader()
    rig.block(apart([leader], rest(rig, [leader])), only="meta length > 1400")
    time.sleep(25)  # two trials of the leader's links
    assert rig.packets_blocked() > 0
    until(lambda: rig.etcd(rig.etcd_leader(), "del", "nothing"), "a small write is committed", 60)
