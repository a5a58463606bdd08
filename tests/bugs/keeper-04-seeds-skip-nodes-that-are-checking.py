"""A job that is submitted while nodes check their disks gets only two copies of its seeds, and `submit` says nothing.

Five nodes, which all run etcd, are restarted, and reread their disks slowly, as large ones take hours to. They are alive,
writable and nearly empty. `submit` returns with the seeds on two. Those two lose their disks, which etcd outlives. It still has
the job, which pauses for good. In the control the check is quick, and the job outlives the loss of two disks.

Promises: P240 (each piece goes to 4 nodes, and to each that runs etcd), P39, P27, P12.
Cause: `has_room` in SeedFiles::targets (src/control/coordinator/seed_files.cpp) demands `ready`, so awaits_copies finds no target
to wait for. Unlike lead-01, no disk is short of room.
"""

import signal
import time

from store_lib import Lab, brief, fill_queue, gyre_job, judge, need, say, seeded_job, strace, until

NODES = range(5)


def trial(folder, fault):
    lab = Lab(folder, etcd=NODES).start(NODES).settle()
    old = lab.finish(gyre_job(folder, count=50000, every=0.01), "copies=3")
    ahead = fill_queue(lab)
    lab.kill(number=signal.SIGTERM)
    for node in NODES:
        slow = strace(
            "pread64", "delay_enter=1000000", need(lab.files(node, old, "chunks"), "a node has nothing to check")
        )
        lab.start_under(node, [*slow, "--seccomp-bpf"] if fault else [])
    need(
        until(lambda: not any("etcd" in each for each in lab.status().get("warnings", ["etcd"])), 40),
        "etcd did not come back",
    )
    time.sleep(12)
    submitted = lab.call("submit", seeded_job(folder))
    say("submit:", brief(submitted))
    if submitted.returncode != 0:
        return need(fault, "submit failed") and None
    job = submitted.stdout.strip()
    time.sleep(5)
    holders = lab.having(job, "seeds")
    say("the seeds are on", holders)
    lab.kill(holders[:2], wipe=True)
    lab.kill()
    time.sleep(1)
    lab.start(NODES).settle()
    for each in ahead:
        lab.call("delete", each)
    waited = lab.call("wait", job, "--timeout", 20)
    say("wait:", brief(waited))
    reason = lab.status(job)["reason"]
    lab.close()
    if waited.returncode != 0:
        return f"the seeds were only on nodes {holders}, and are lost: {reason}"


judge(trial)
