"""Racks are lost, and machines are drained, forgotten and replaced, while jobs run and are read."""

import census
import jobs
from product import until
from rig import empty_folder, kill
from trial import STALL_S


def lack(rig, job, nodes, copies):
    """By the files alone."""
    rows = census.count_copies(census.chunks_on(rig.data(node), job.id) for node in nodes)
    return census.shortfall(rows, job.trajectories, copies)


def destroy(trial, nodes, **options):
    with trial.fault(f"destroy {nodes}", destroys=True, **options):
        kill(trial.rig.pids(nodes))
        for node in nodes:
            empty_folder(trial.rig.data(node))


def await_health(rig, wanted=True):
    return until(lambda: (now := rig.status()) and now["healthy"] == wanted and now, f"health is {wanted}", STALL_S)


def test_a_rack_goes_when_one_job_is_just_done_and_another_runs(separate):
    # By their numbers alone, each rack's nodes would hold each other's copies. Each has a member of etcd.
    with separate(12, zones=3) as trial:
        rig, done, running = trial.rig, trial.start(), trial.start()
        racks = [rig.nodes[rack::3] for rack in range(3)]
        lost = racks.pop(rig.in_role("coordinator")[0] % 3)
        trial.await_done(done)
        destroy(trial, lost)
        assert not lack(rig, done, rig.nodes, 1)
        assert trial.clients.read(done)["exit"] == 0
        trial.advance(running)
        trial.finish(running)
        trial.await_mended(done)
        for job in (done, running):
            assert [lack(rig, job, rack, 1) for rack in racks] == [None, None]
        status = until(lambda: (now := rig.status()) and len(now["warnings"]) == 1 and now, "one warning is left")
        assert not status["healthy"]
        assert "etcd lacks its member" in status["warnings"][0]


def test_three_copies_outlive_two_racks(separate):
    # Racks 1 and 3 run no etcd, and are each other's first partners.
    with separate(12, zones=4) as trial:
        rig, job = trial.rig, trial.write()
        job.settings = ("copies=3",)
        trial.start_members(job)
        running = trial.start()
        trial.await_done(job)
        assert not lack(rig, job, rig.nodes, 3)
        destroy(trial, rig.nodes[1::2])
        assert not lack(rig, job, rig.nodes, 1)
        trial.await_mended(job)
        assert not lack(rig, job, rig.nodes, 3)
        trial.finish(running)


def test_seeds_that_are_slow_to_copy_are_safe_when_submit_returns(separate):
    with separate(12, zones=4) as trial:
        rig, running = trial.rig, trial.start(leg_s=2)
        job = jobs.listed(trial.folder, "listed", 75_000)
        job.file.write_text(job.file.read_text().replace("0.0025", "0.5").replace("every = 0.5", "every = 10.0"))
        job.settings = ("copies=3", "tuning.brick=[64, 64, 64]")
        rig.throttle("8mbit", set(rig.nodes) - set(rig.in_role("coordinator")))
        trial.submit(job)
        destroy(trial, [node for node in rig.nodes if node not in rig.etcd_nodes])
        for node in rig.etcd_nodes:
            assert sum(file.stat().st_size for file in rig.data(node).glob("*.seeds")) > 75_000 * 28
        rig.throttle("1gbit")
        trial.finish(job)
        trial.finish(running)


def test_twelve_nodes_shrink_to_three(separate):
    with separate(12) as trial:
        rig, done, running = trial.rig, trial.trace(), trial.start(leg_s=0.2)
        leaving = [node for node in rig.nodes if node not in rig.etcd_nodes]
        addresses = [rig.addresses[node] for node in leaving]
        refused = rig.call("drain", *(rig.addresses[node] for node in rig.etcd_nodes[1:]))
        assert refused.returncode == 1
        assert "no quorum" in refused.stderr

        drained = rig.call("drain", *addresses, "--timeout", STALL_S)
        assert drained.returncode == 0, drained.stderr
        destroy(trial, leaving)
        assert not lack(rig, done, rig.etcd_nodes, 2)
        assert rig.call("forget", *addresses).returncode == 0
        assert sorted(entry["node"] for entry in await_health(rig)["nodes"]) == rig.etcd_nodes
        trial.check_whole(done)
        trial.finish(running)
