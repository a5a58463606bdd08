"""Nodes stay alive while their disks take nothing. The job is to finish on the other disks."""

import jobs
import machines
from harness import until
from rig import shell


def submit(rig, *arguments):
    submitted = rig.call("submit", *arguments)
    assert submitted.returncode == 0, submitted.stderr
    return submitted.stdout.strip()


def demand_done_before(relieve, rig, job):
    """It is a worse failure than a timeout if the job does not finish even afterwards."""
    try:
        was_done = rig.call("wait", job, "--timeout", "25").returncode == 0
    finally:
        relieve()
    assert rig.call("wait", job, "--timeout", "120").returncode == 0
    if not was_done:
        raise TimeoutError("it waited for the useless disks")


def test_three_copies_are_made_in_two_zones_if_the_third_is_full(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 4, True, lambda node: ["--threads=1", f"--zone=rack{node % 3}"])).rig
    rig.disks[2].fill()
    job = submit(rig, jobs.flat_out(tmp_path, "small", "gyre", 100).file, "--set=copies=3")
    demand_done_before(rig.disks[2].make_room, rig, job)


def test_wind_is_read_though_some_cache_disks_hang(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 5, True, lambda _: ["--threads=1", "--cache-disk=64MiB"])).rig
    hung = []
    file = jobs.on_files(tmp_path, "winds", 5, members=5, leg_s=0.01, crawl=False).file

    def thaw():
        while hung:
            shell("fsfreeze", "--unfreeze", hung.pop())

    try:
        for folder in [rig.data(node) for node in rig.nodes if node not in rig.etcd_nodes]:
            shell("fsfreeze", "--freeze", folder)
            hung.append(folder)
        demand_done_before(thaw, rig, submit(rig, file))
    finally:
        thaw()


def test_a_submit_that_gives_up_leaves_no_job(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, True, lambda _: ["--threads=1"])).rig
    arguments = jobs.flat_out(tmp_path, "small", "gyre", 100).file, "--set=copies=3"
    rig.disks[2].fill()
    refusal = rig.call("submit", *arguments)
    rig.disks[2].make_room()
    assert (refusal.returncode, refusal.stdout) == (1, "")
    job = until(lambda: rig.call("submit", *arguments).stdout.strip(), "the job is taken", 120)
    assert rig.call("wait", job, "--timeout", "120").returncode == 0
    assert [each["id"] for each in rig.status()["jobs"]] == [job]
    assert "the job was not taken" in refusal.stderr
