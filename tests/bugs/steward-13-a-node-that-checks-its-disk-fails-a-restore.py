"""While any one node rereads its disk after a restart, `restore` exits 1, though the other nodes are ready and `submit` works.

One node of four restarts, and its first reads of an old job's chunks are slow, as a large disk's check is. `restore` gives up after 12 s with
"the nodes are still telling which jobs they hold", and so would every job of a long restore that came up in that minute. The node has told
its jobs by then. The controls are a job that is traced meanwhile, and the same `restore` after the node is stopped. It needs strace.

Promises: P370 (`restore` outlasts a lost node), P15 (the others do not wait). P231 names what waits for a check, and `restore` is not there.

Cause: Desk::take_backed_up (src/control/coordinator/desk_changes.cpp) refuses a new job while `outlook_.gathering`, which holds for a
minute of any node's check. The reply is not marked as advancing, and Restorer::restore (src/backup/restore.cpp) does not ask again.
"""

import time

from ops_lib import BINARY, Cluster, brief, gyre_job, need, run, say, until


def story(folder):
    cluster = Cluster(folder, etcd=(0,)).start(range(4)).settle()
    cluster.finish(gyre_job(folder, count=20000))
    job = cluster.finish(gyre_job(folder))
    cluster.must("backup", folder / "saved", job)
    cluster.must("delete", job)

    cluster.stop([3])
    paths = " ".join(f"-P {path}" for path in need(list(cluster.data(3).glob("*.chunks")), "node 3 has no chunks"))
    slow = folder / "slow"
    slow.write_text(
        f"#!/bin/sh\nexec strace -f --seccomp-bpf -o /dev/null {paths} -e trace=pread64"
        f' -e inject=pread64:delay_enter=50s:when=1 {BINARY} "$@"\n'
    )
    slow.chmod(0o755)
    cluster.binary = slow
    cluster.start([3])
    cluster.binary = BINARY

    def is_checking():
        node = cluster.node(3)
        return node.get("standing", node.get("state")) != "absent" and node.get("ready") is False

    need(until(is_checking, 20), "the node does not check its disk")
    time.sleep(2)
    cluster.finish(gyre_job(folder), seconds=15)
    say("control: a job was submitted and done during the check")
    need(is_checking(), "the check ended too soon")
    during = cluster.call("restore", folder / "saved", timeout=80)
    say("during the check:", brief(during), "|", during.stderr.splitlines()[:1])
    cluster.kill([3])
    time.sleep(3)
    say("control, with that node stopped:", brief(cluster.must("restore", folder / "saved")))
    if during.returncode != 0:
        return f"`restore` failed beside a node that was checking its disk: {during.stderr.splitlines()[0]}"


run(story)
