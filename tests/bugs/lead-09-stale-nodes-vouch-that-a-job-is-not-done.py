"""Row known-55. `read` gives prefixes of a done job with exit 0, on the word of two of the cluster's four nodes.

Both nodes of a cluster are paused, two more join, and these finish the job. The new nodes and etcd then go down, and the old ones wake.
They know of two nodes only, so they pass for "all nodes but one". No disk is lost or old. In the control all four nodes were there from
the start, and `read` exits 1.

Promises: P29 (a read of a job that has been done is whole, or fails), P30, P197 (all nodes but one).
Cause: Client::canvass (src/client/client.cpp) takes the list of nodes from node_addresses(), that is, from the same stale nodes.
Nodes join through etcd alone, so no such list is known to be whole.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    cluster = Up(folder).up(2 if fault else 4)
    path, gate = gated_job(folder)
    job = cluster.submit(path)
    await_first_leg(cluster, job)
    time.sleep(1)
    cluster.signal("nodes", [0, 1], signal.SIGSTOP)
    gate.touch()
    adding = subprocess.Popen([BINARY, *cluster.line(4)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(lambda: cluster.call("wait", job, "--timeout", 30).returncode == 0, 60), "the job did not finish")
    whole = must_do(cluster.call("read", job)).stdout
    adding.kill()
    cluster.signal("nodes", [2, 3], signal.SIGKILL)
    cluster.signal("etcd", range(3), signal.SIGKILL)
    time.sleep(1)
    gate.unlink()
    cluster.signal("nodes", [0, 1], signal.SIGCONT)
    time.sleep(3)
    read = cluster.call("read", job, timeout=25)
    say("read:", brief(read))
    if read.returncode == 0 and read.stdout != whole:
        return f"after `wait` exited 0, read exits 0 with {len(read.stdout.splitlines())} of {len(whole.splitlines())} lines"


judge(trial)
