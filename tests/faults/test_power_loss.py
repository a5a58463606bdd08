"""Loop-mounted disks drop all that was not synced, fill up, or die."""

import os

import census
import pytest
import varied
from product import until
from rig import kill
from trial import STALL_S


@pytest.mark.parametrize("role", ["home", "coordinator", "etcd_leader"])
def test_one_machine_loses_power(separate, role):
    with separate(6, with_disks=True) as trial:
        rig, job = trial.rig, trial.start()
        for _ in range(2):
            nodes = [rig.etcd_nodes[rig.etcd_leader()]] if role == "etcd_leader" else rig.in_role(role)
            with trial.fault(f"cut the power of {nodes}"):
                rig.cut_power(nodes)
            rig.start(nodes)
            trial.advance(job)
            rig.await_etcd()
        trial.finish(job)


@pytest.mark.parametrize("options", [{}, {"physics": "walkers", "flow": "gyre"}], ids=["plain", "walkers"])
def test_all_lose_power_and_keep_what_was_said_to_be_stored(separate, options):
    with separate(6, with_disks=True) as trial:
        rig, job = trial.rig, trial.start(**options)
        for _ in range(2):
            legs_stored = round(trial.await_state(job, "running")["stored_until"] / job.leg_time)
            with trial.fault("cut all power"):
                rig.cut_power(rig.nodes)
            rows = trial.clients.count_copies(job, rig.all_data(), settled=True)["rows"]
            twice = sum(count for leg, _, count, _, copies in rows if leg < legs_stored and copies >= 2)
            assert twice == legs_stored * job.trajectories
            rig.start(rig.nodes)
            trial.advance(job)
        trial.finish(job)


def cut_all_power_at_done(trial, job):
    job.hurry()
    until(lambda: trial.clients.status(job).get("state") == "done", "the job is done", STALL_S)
    with trial.fault("cut all power", after_done=True):
        trial.rig.cut_power(trial.rig.nodes)
    return trial.clients.count_copies(job, trial.rig.all_data(), settled=True)


def test_all_lose_power_at_the_moment_of_done(separate):
    with separate(6, with_disks=True) as trial:
        job = trial.start()
        cut_all_power_at_done(trial, job)
        trial.rig.start(trial.rig.nodes)
        assert trial.await_status(job, bool, "status answers")["digest"], "done was forgotten"
        trial.rig.await_ready()
        trial.finish(job)


def test_all_lose_power_at_the_moment_of_submit(separate):
    with separate(6, with_disks=True) as trial:
        job = trial.submit(trial.write())
        with trial.fault("cut all power"):
            trial.rig.cut_power(trial.rig.nodes)
        trial.rig.start(trial.rig.nodes)
        trial.advance(job)
        trial.read_a_prefix(job)
        trial.finish(job)


def test_a_failed_sync_is_not_counted_as_a_copy(separate):
    with separate(6, with_disks=True) as trial:
        rig, job = trial.rig, trial.start()
        # A sync by etcd would save the others' writes too.
        nodes = [node for node in rig.nodes if node not in rig.etcd_nodes]
        with trial.fault(f"fail the syncs of {nodes}"):
            rig.tamper(nodes, "fail")
        trial.advance(job)
        assert all(map(rig.tampered_with, nodes))
        cut_all_power_at_done(trial, job)
        rig.start(rig.nodes)
        rig.await_ready()
        trial.finish(job)


def test_a_planted_dropped_sync_is_caught(separate):
    with pytest.raises(AssertionError, match="not stored twice"), separate(6, with_disks=True) as trial:
        job = trial.start()
        trial.rig.tamper(trial.rig.nodes, "lie")
        count = cut_all_power_at_done(trial, job)
        assert census.shortfall(count["rows"], job.trajectories)


@pytest.mark.parametrize("harm", ["fill", "die"])
@pytest.mark.parametrize("role", ["home", "coordinator"])
def test_one_disk_fills_or_dies_under_a_living_node(separate, role, harm):
    with separate(6, with_disks=True) as trial:
        rig, job = trial.rig, trial.start()
        (node,) = rig.in_role(role)
        with trial.fault(f"{harm} the disk of {node}"):
            getattr(rig.disks[node], harm)()
        trial.advance(job, legs=8)
        trial.finish(job)


@pytest.mark.parametrize("spared", [0, 1])
def test_without_two_disks_with_room_the_job_pauses_and_then_resumes(separate, spared):
    with separate(6, with_disks=True) as trial:
        rig, job = trial.rig, trial.start()
        disks = list(rig.disks.values())[spared:]
        with trial.fault("fill the disks"):
            for disk in disks:
                disk.fill()
        reason = trial.await_state(job, "paused")["reason"]
        assert any(word in reason for word in ("full", "space", "room")), reason
        for disk in disks:
            disk.make_room()
        trial.advance(job)
        trial.finish(job)


def test_etcd_members_return_to_disks_that_results_have_filled(separate):
    with separate(3, with_disks=True) as trial:
        rig, job = trial.rig, varied.laden(trial.folder, "laden", 1200, backward=False)
        job.settings = ("tuning.leg_steps=3", "overcommit=true")  # its States then need more than all the disks
        trial.submit(job)
        trial.await_status(job, lambda status: "full" in (status["reason"] or ""), "the disks are full")
        assert trial.clients.read(job, (0, 8))["runs"]
        for node in rig.etcd_nodes:
            with trial.fault(f"kill {node}"):
                kill(rig.pids([node]))
            rig.start([node])
            rig.await_etcd()
            trial.await_state(job, "paused")
        assert trial.clients.end(job, "delete")["exit"] == 0


def test_status_tells_of_an_etcd_member_that_has_no_room_to_rejoin(separate):
    with separate(4, with_disks=True) as trial:
        rig, job = trial.rig, trial.start()
        node = rig.etcd_nodes[-1]

        def faults():
            status = until(rig.status, "status answers")
            return {entry["node"]: entry["etcd_fault"] for entry in status["nodes"] if entry["etcd_fault"]}

        with trial.fault(f"kill {node}, and fill its disk and the room that its member had kept"):
            kill(rig.pids([node]))
            for kept in ("etcd/reserve", "etcd/data/member/wal/*.tmp"):
                for file in rig.data(node).glob(kept):
                    os.truncate(file, 0)
            rig.disks[node].fill()
        rig.start([node])
        until(lambda: "full" in faults().get(node, ""), "status tells why the member has no vote")
        until(lambda: "etcd member has no vote" in rig.call("status").stdout, "the table tells too")
        rig.disks[node].make_room()
        rig.await_etcd()
        until(lambda: not faults(), "status tells of no fault")
        trial.await_state(job, "running")
        trial.finish(job)
