"""Beside a coordinator that wakes cut off, `submit --key` prints the id of a job that was deleted before it began, and takes no new one.

The coordinator and two other nodes are paused, and cut off from etcd's quorum. The rest choose a successor, and a job with a key is deleted
there. The same `submit --key` is run on the cut-off side just before its nodes wake. It exits 0 with the old id. Once the link is mended,
there is no such job, and no other with that key. In the control the link is mended first, and a new job is taken.

Promises: P27 (a job whose id `submit` printed is durable, and is never forgotten), P421 (`delete` frees the key).

Cause: Desk::find (src/control/coordinator/desk_changes.cpp) answers from its own book as confirmed, and outcome_with_key
(src/client/client.cpp) takes an acceptance that is not confirmed. The only guard is the first question, for the cluster's shape, which is
refused once etcd has been silent for 3 s by a watch that does not count pauses.
"""

import signal
import subprocess
import threading

from ops_lib import BINARY, Cluster, brief, command_line, gyre_job, need, run, say, send, sh, until

NEAR, FAR = [0, 1], [2, 3, 4]
CUT = (
    "table ip cut { chain i { type filter hook input priority 0; iifname near drop; };"
    " chain o { type filter hook output priority 0; oifname near drop; }; }"
)


class TwoSides(Cluster):
    def ip(self, node):
        return f"10.{3 if node in FAR else 2}.0.{node + 1}"

    def coordinator(self):
        told = self.status()
        leader = next((each["address"] for each in told.get("nodes", []) if each["id"] == told["coordinator"]), None)
        return next((node for node in NEAR + FAR if self.address(node) == leader), None)


def story(folder):
    holder = subprocess.Popen(["unshare", "--net", "sleep", "3000"])
    need(until(lambda: command_line(holder.pid).startswith("sleep"), 10, 0.02), "no namespace")
    enter = f"nsenter --target {holder.pid} --net"
    sh(
        f"ip link add near type veth peer name far netns {holder.pid}; ip addr add 10.1.0.1/24 dev near; ip link set near up;"
        f"{enter} sh -c 'ip link set lo up; ip addr add 10.1.0.2/24 dev far; ip link set far up;"
        "ip route add local 10.3.0.0/16 dev lo; ip route add 10.2.0.0/16 via 10.1.0.1';"
        "ip route add local 10.2.0.0/16 dev lo; ip route add 10.3.0.0/16 via 10.1.0.2"
    )
    there = folder / "there"
    there.write_text(f'#!/bin/sh\nexec {enter} {BINARY} "$@"\n')
    there.chmod(0o755)
    cluster = TwoSides(folder, etcd=(0, 1, 2), binary=there).start(FAR)
    cluster.binary = BINARY
    cluster.start(NEAR).settle()

    def attempt(key, is_mended):
        # While the near nodes are paused, a far one leads, and the job's deed is on the far ones.
        near, line = [cluster.running[node].pid for node in NEAR], ("submit", gyre_job(folder, count=100), "--key", key)
        send(near, signal.SIGSTOP)
        need(until(lambda: cluster.coordinator() in FAR and cluster.ready() == 3, 30), "no far node took the lead")
        job = cluster.must(*line).stdout.strip()
        cluster.must("wait", job, "--timeout", 30)
        send(near, signal.SIGCONT)
        need(cluster.settle().await_health().coordinator() in FAR, "a near node has the lead")
        far = [pid for node in FAR for pid in cluster.pids(node)]
        send(far, signal.SIGSTOP)
        sh(f"nft '{CUT}'")
        need(until(lambda: cluster.coordinator() in NEAR, 30), "no successor")
        cluster.must("delete", job)
        if is_mended:
            sh("nft delete table ip cut")
        threading.Timer(1.5, send, [far, signal.SIGCONT]).start()
        result = cluster.call(*line, binary=there, timeout=40)
        sh("nft delete table ip cut")
        cluster.settle().await_health()
        printed = result.stdout.strip()
        state = cluster.status(printed)["state"] if printed else None
        say(
            "control:" if is_mended else "cut off:",
            brief(result),
            "; the old id:",
            printed == job,
            "; its state:",
            state,
        )
        return result.returncode, printed == job

    need(attempt("control", True) == (0, False), "the control failed")
    if attempt("one", False) == (0, True) or attempt("two", False) == (0, True):
        return "`submit --key` exited 0 with the id of a job that had been deleted"


run(story)
