"""Files are torn, flipped, lost or rolled back, and copies are made again."""

import random

import census
import damage
import pytest
from product import until
from rig import copy_folder, empty_folder, frozen, kill
from trial import STALL_S

HARMS = {"flipped": damage.flip_bits, "torn": damage.tear}


def await_copies(job, folders, copies):
    def enough():
        rows = census.count_copies(census.chunks_on(data, job.id) for data in folders)
        return not census.shortfall(rows, job.trajectories, copies)

    until(enough, f"every chunk is on {copies} disks", STALL_S)


@pytest.mark.parametrize("harm", [*HARMS, "empty", "old"])
def test_a_node_returns_with_a_bad_disk(local, harm, tmp_path):
    with local(5) as trial:
        rig, job = trial.rig, trial.start()
        (node,) = rig.in_role("home")
        with frozen(rig.pids([node])):
            copy_folder(rig.data(node), tmp_path / "old")
        trial.advance(job)
        with trial.fault(f"node {node} returns with its disk {harm}", destroys=True):
            kill(rig.pids([node]))
            if harm in HARMS:
                assert HARMS[harm](rig.data(node), job, random.Random(1))
            else:
                empty_folder(rig.data(node))
            if harm == "old":
                copy_folder(tmp_path / "old", rig.data(node))
            rig.up()
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("harm", [*HARMS, "removed"])
def test_files_rot_under_a_living_node(local, harm):
    # With two nodes there is no third copy, so verify must object.
    with local(2) as trial:
        rig, job = trial.rig, trial.trace()
        with trial.fault(f"files are {harm}", after_done=True, destroys=True):
            if harm in HARMS:
                assert HARMS[harm](rig.data(0), job, random.Random(1))
            else:
                for file in census.files_of(rig.data(0), job.id):
                    file.unlink()
        if trial.clients.verify(job, must_pass=False)["exit"] == 0:
            # A reader may have found the damage first, but then it must be mended by now.
            trial.clients.count_copies(job, rig.all_data(), settled=True)
        assert trial.clients.read(job)["exit"] == 0
        trial.await_mended(job)


def test_files_are_removed_under_a_running_job(local):
    with local(5) as trial:
        rig, job = trial.rig, trial.start()
        (node,) = rig.in_role("home")
        with trial.fault(f"remove the files of {node}", destroys=True):
            for file in census.files_of(rig.data(node), job.id):
                file.unlink()
        trial.advance(job)
        trial.finish(job)


def test_syncs_fail_on_all_but_one_node_and_then_work_again(local):
    with local(4) as trial:
        rig, job = trial.rig, trial.start()
        with trial.fault("fail syncs"):
            rig.tamper(rig.nodes[1:], "fail")
        job.hurry()
        trial.await_state(job, "paused")
        rig.tamper(rig.nodes[1:], "fail", None)
        trial.finish(job)


def test_a_third_copy_follows_and_lost_copies_are_made_again(local):
    with local(6) as trial:
        rig, job = trial.rig, trial.trace()
        await_copies(job, rig.all_data(), 3)
        for lost in (2, 4):
            with trial.fault(f"destroy {lost} nodes", after_done=True, destroys=True):
                kill(rig.pids(rig.nodes[lost - 2 : lost]))
                for data in rig.all_data()[:lost]:
                    empty_folder(data)
            assert trial.clients.read(job)["exit"] == 0
            await_copies(job, rig.all_data()[lost:], min(3, 6 - lost))
        trial.await_mended(job)


@pytest.mark.parametrize("loss", ["emptied", "old", "flipped"])
def test_every_copy_of_a_done_job_is_lost(local, loss, tmp_path):
    with local(3) as trial:
        rig, job = trial.rig, trial.start(physics="walkers", flow="gyre", leg_s=0.1, crawl=False)
        for node in rig.nodes:
            with frozen(rig.pids([node])):
                copy_folder(rig.data(node), tmp_path / f"old{node}")
        trial.finish(job)
        job.file.with_suffix(".gate").unlink()  # so that the repair lasts long enough to be seen
        with trial.fault(f"every disk is {loss}", after_done=True, destroys=True):
            kill(rig.pids(rig.nodes))
            for node in rig.nodes:
                if loss == "flipped":
                    damage.flip_bits(rig.data(node), job, random.Random(node), chunks=10**6)
                else:
                    empty_folder(rig.data(node))
                if loss == "old":
                    copy_folder(tmp_path / f"old{node}", rig.data(node))
            rig.up()
        trial.await_state(job, "repairing")
        trial.clients.in_background(trial.clients.read, job)
        assert trial.clients.wait(job)["exit"] == 0
        trial.check_whole(job)


def test_every_copy_of_a_running_job_is_lost(local):
    with local(4) as trial:
        rig, job = trial.rig, trial.start()
        with trial.fault("every disk is emptied", destroys=True):
            kill(rig.pids(rig.nodes))
            for data in rig.all_data():
                empty_folder(data)
            rig.up()
        trial.advance(job)
        trial.finish(job)
