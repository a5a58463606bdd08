"""`drain` goes on waiting for another node's hung disk, long after the cluster has replaced that disk's copies.

Node 3's file system is frozen, and node 2 is drained. Within a minute the cluster gives the disk up, and makes its copies
again. A `drain` that is begun then exits 0 at once, but the first one still waits. The control has no frozen disk.

Promises: P226, P228 (drain waits until the others hold enough copies, and says why); a hung disk counts as dead (operating).
Cause: is_held_elsewhere (src/client/audit.cpp) keeps its first list of holders until the Verifier ends, and that waits for a
holder that is busy (busy_ticks_max, src/client/verifier.cpp).
"""

import subprocess
import time

from store_lib import Lab, brief, gyre_job, need, run, say, until


def attempt(folder, hangs):
    lab = Lab(folder, etcd=(0,)).own_disks([3], 200).start(range(5)).settle()
    jobs = [lab.finish(gyre_job(folder), "copies=3") for _ in range(2)]
    need(all(lab.files(3, job, "chunks") for job in jobs), "node 3 holds nothing")
    time.sleep(1)
    if hangs:
        lab.disks[3].freeze()
    try:
        began = time.time()
        first = subprocess.Popen([lab.binary, "drain", lab.address(2), "--cluster", lab.file])
        until(lambda: first.poll() is not None, 85)
        say(f"the first drain: exit {first.poll()} after {time.time() - began:.0f} s")
        if first.poll() == 0:
            return None
        second = lab.call("drain", lab.address(2), "--timeout", 15)
        say("a second drain:", brief(second))
        until(lambda: first.poll() is not None, 20)
        if first.poll() == 0:
            return None
        first.kill()
        return f"drain still waits after {time.time() - began:.0f} s; a second one exited {second.returncode}"
    finally:
        if hangs:
            lab.disks[3].thaw()
        lab.kill()


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)
