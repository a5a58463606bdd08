"""A submitted job is never forgotten, though a member of etcd forgets it.

The trap, from journal/research/dependencies.md: with C down, A and B acknowledge a job. A stops, and B
returns with an empty or old disk. If B votes, B and C elect a leader that has never heard of the job.
"""

import time

import pytest
from rig import copy_folder, empty_folder, frozen, kill

DISKS = ["empty", "old"]


def spoil(data, disk, old):
    empty_folder(data)
    if disk == "old":
        copy_folder(old, data)


@pytest.mark.parametrize("disk", DISKS)
@pytest.mark.parametrize("a, b, c", [(0, 1, 2), (2, 0, 1)])
def test_up_does_not_trust_a_members_disk(local, disk, a, b, c, tmp_path):
    with local(3) as trial:
        rig = trial.rig
        with frozen(rig.etcd_pids([b])):
            copy_folder(rig.etcd_data(b), tmp_path / "old")
        kill(rig.etcd_pids([c]))
        job = trial.start()
        with trial.fault(f"member {b} returns with an {disk} disk"):
            kill(rig.etcd_pids([a, b]) + rig.pids(rig.nodes))
            spoil(rig.etcd_data(b), disk, tmp_path / "old")
            rig.up()
        trial.advance(job)
        # Those two must now be enough.
        with trial.fault(f"kill member {a}"):
            kill(rig.etcd_pids([a]) + rig.pids(rig.in_role("coordinator")))
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("disk", DISKS)
def test_a_member_that_forgot_does_not_vote_while_the_one_that_knows_is_away(separate, disk, tmp_path):
    with separate(6) as trial:
        rig = trial.rig
        a, b, c = rig.etcd_nodes
        with frozen(rig.pids([b])):
            copy_folder(rig.data(b), tmp_path / "old")
        kill(rig.pids([c]))
        job = trial.start()
        with trial.fault(f"node {b} returns with an {disk} disk", destroys=True):
            kill(rig.pids([a, b]))
            spoil(rig.data(b), disk, tmp_path / "old")
            rig.start([b, c])
        time.sleep(10)  # time for an election, if there is to be one; the readers keep asking
        assert not rig.etcd(1, "get", "anything"), "two members that lack a write have a quorum"
        rig.start([a])
        trial.advance(job)
        rig.await_etcd()
        trial.finish(job)


@pytest.mark.parametrize("disk", DISKS)
def test_each_member_in_turn_returns_with_a_bad_disk(separate, disk, tmp_path):
    with separate(6) as trial:
        rig = trial.rig
        for node in rig.etcd_nodes:
            with frozen(rig.pids([node])):
                copy_folder(rig.data(node), tmp_path / f"old{node}")
        job = trial.start()
        for node in rig.etcd_nodes:
            with trial.fault(f"node {node} returns with an {disk} disk", destroys=True):
                kill(rig.pids([node]))
                spoil(rig.data(node), disk, tmp_path / f"old{node}")
                rig.start([node])
            rig.await_etcd()
            trial.advance(job, legs=2)
        trial.finish(job)
