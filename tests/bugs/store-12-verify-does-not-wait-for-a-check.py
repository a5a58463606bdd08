"""After a restart `verify` does not wait for a node that is checking its disk, but exits 1 at once and says that copies are lost.

It takes a job whose file has no index: one under a MiB, or one that was written just before the stop. The node's first read is slow here,
as it is behind other jobs' files on a large disk. In the control the job is large enough for an index, and `verify` waits and exits 0.

Promise: P231 (until the copies have been reread, `verify` waits).
Cause: Results::verify (src/client/results.cpp) asks only the holders that Catalog::locate names. A node that has not yet scanned the file
is not among them, and Desk::look_up answers Locate whether or not nodes are checking.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order([0, 1])
    job = lab.finish(gyre_job(folder, count=1000 if fault else 20000))
    need(fault or until(lambda: lab.files(1, job, "index"), 30), "no index was written")
    time.sleep(1)
    lab.kill([1])
    lab.start_under(1, strace("pread64", "delay_enter=15s:when=1", lab.files(1, job, "chunks")))
    time.sleep(4)
    status = lab.status(job)
    need(status["state"] == "repairing", "the node is not checking its disk")
    verified = lab.call("verify", job)
    say(status["reason"], "; verify:", brief(verified))
    need(
        lab.call("wait", job, "--timeout", 40).returncode == 0 and lab.call("verify", job).returncode == 0,
        "the job is not sound",
    )
    if verified.returncode != 0:
        return f"verify did not wait for the check of a disk, though no copy was lost: {brief(verified)}"


judge(trial)
