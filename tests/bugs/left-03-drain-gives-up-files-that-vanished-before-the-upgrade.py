"""A node whose files went out of sight before the upgrade is called safe to stop, though they are a cancelled job's only copies.

Nodes 1 and 2 hold a cancelled job's prefixes. They stop, their chunk files go out of sight, and they start again. Their folders
list no files, as those of 0.12.0 do not. `drain` exits 0. In the control the folders have their lists, and `drain` waits.
If TIDEWRIGHT_0_11_0 names an older program, that one makes the folders. Otherwise the lists are emptied.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145, P44 (`cancel` keeps what was stored).
Cause: an older folder's list (src/store/manifest.cpp) begins with the files that are in sight when it is first opened.
"""

import os
import signal

from lead_lib import BINARY, Lab, await_first_leg, brief, gated_job, judge, must_do, need, say, send, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,))
    older = fault and os.environ.get("TIDEWRIGHT_0_11_0")
    lab.binary = older or BINARY
    lab.in_order(range(3))
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, job)
    must_do(lab.call("cancel", job))
    need(lab.having(job, "chunks") == [1, 2], "other nodes hold the job")
    lab.kill()
    if not older:  # a start lists what the kill may have left unlisted
        lab.start([0]).start([1, 2]).settle()
        lists = [need(lab.files(node, "", "disk"), "a folder has no list")[0] for node in (1, 2)]
        need(until(lambda: all(each.stat().st_size for each in lists), 20), "no files were listed")
        lab.kill()
        for each in lists if fault else ():
            each.write_bytes(b"")
    for node in (1, 2):
        for file in lab.files(node, job, "chunks"):
            file.rename(folder / f"{node}-{file.name}")
    lab.binary = BINARY
    lab.start(range(4)).settle()
    need(until(lambda: lab.state(job) == "cancelled", 60), "the job is not known")
    drained = lab.call("drain", lab.address(1), lab.address(2), "--timeout", 12)
    say("drain:", drained.stdout.splitlines(), brief(drained))
    if drained.returncode == 0:
        return "drain exited 0 for the nodes with a cancelled job's only copies"


judge(trial)
