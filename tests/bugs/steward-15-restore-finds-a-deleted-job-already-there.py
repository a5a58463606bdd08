"""Behind a partition, `restore` says "already there" of a job that was deleted before it began, and exits 0.

The coordinator and two other nodes are cut off from etcd's quorum. The rest choose a successor, and a job is deleted there. `restore` on the
cut-off side exits 0, though that coordinator has long known that it has lost etcd. Once the link is mended, the job is erased, and nothing
was restored. In the control the link is mended before `restore`, which then brings the job back.

Promises: P370 (`restore` gives back what `backup` took), P381 (it revives no deleted id: it gives a job a new one, which no earlier
deletion can touch).

Cause: Desk::take_backed_up (src/control/coordinator/desk_changes.cpp) names a copy from its own book, as confirmed, before it looks at
`outlook_.trouble`, and with no check of its tenure. Client::wait and the rereading that follow accept unconfirmed answers.
"""

import signal
import subprocess
import time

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

    def attempt(place, is_mended):
        # While the near nodes are paused, a far one leads, and the job's copies are on the far ones.
        near = [cluster.running[node].pid for node in NEAR]
        send(near, signal.SIGSTOP)
        need(until(lambda: cluster.coordinator() in FAR and cluster.ready() == 3, 30), "no far node took the lead")
        job = cluster.finish(gyre_job(folder, count=100), seconds=30)
        send(near, signal.SIGCONT)
        need(cluster.settle().await_health().coordinator() in FAR, "a near node has the lead")
        cluster.must("backup", place, job)
        sh(f"nft '{CUT}'")
        need(until(lambda: cluster.coordinator() in NEAR, 30), "no successor")
        cluster.must("delete", job)
        time.sleep(4)
        if is_mended:
            sh("nft delete table ip cut")
            cluster.settle().await_health()
        result = cluster.call("restore", place, binary=there, timeout=40)
        sh("nft delete table ip cut")
        jobs = [
            each
            for each in cluster.settle().await_health().status()["jobs"]
            if job in [each["id"], *each["former_ids"]]
        ]
        say(
            "control:" if is_mended else "cut off:",
            brief(result),
            result.stdout.strip(),
            "; copies afterwards:",
            len(jobs),
        )
        return result.returncode, len(jobs)

    need(attempt(folder / "control", True) == (0, 1), "the control failed")
    if attempt(folder / "saved", False) == (0, 0):
        return "`restore` exited 0, and the cluster does not have the job"


run(story)
