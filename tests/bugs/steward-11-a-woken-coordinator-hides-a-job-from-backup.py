"""`backup` believes the list of a coordinator that has been replaced, and exits 0 without a job that was done before it began.

The coordinator is paused, and its machine cut off. The others choose a successor and finish a second job. `backup` is run on that
machine just before its node wakes. It finds the first job, says nothing of the second, and exits 0.
In the control the link is mended first.

Promises: P186 (a back-up holds every job that was done before it began), P434 (`backup` copies every done job), and `control`: a client
"takes an answer as confirmed only if etcd has just accepted that coordinator".

Cause: Client::cluster_as_told (src/client/client.cpp) asks whether the answer is from a coordinator, and not whether it is confirmed.
back_up (src/backup/backup.cpp) doubts the list only if it names a trouble. A coordinator names none until etcd has been silent for 3 s and
its slack, by a watch that does not count pauses, while the client takes an unconfirmed answer after 2.5 s.
"""

import signal
import subprocess
import threading
import time

from ops_lib import BINARY, Cluster, brief, command_line, gyre_job, need, run, say, send, sh, until

FAR = 3  # the node that has a machine to itself


class TwoMachines(Cluster):
    def ip(self, node):
        return "10.1.0.2" if node == FAR else f"10.2.0.{node + 1}"

    def coordinator(self):
        told = self.status()
        return next((each["address"] for each in told.get("nodes", []) if each["id"] == told["coordinator"]), None)


def story(folder):
    holder = subprocess.Popen(["unshare", "--net", "sleep", "3000"])
    need(until(lambda: command_line(holder.pid).startswith("sleep"), 10, 0.02), "no namespace")
    enter = f"nsenter --target {holder.pid} --net"
    sh(
        f"ip link add near type veth peer name far netns {holder.pid}; ip addr add 10.1.0.1/24 dev near; ip link set near up;"
        f"{enter} sh -c 'ip link set lo up; ip addr add 10.1.0.2/24 dev far; ip link set far up;"
        "ip route add 10.2.0.0/16 via 10.1.0.1'; ip route add local 10.2.0.0/16 dev lo"
    )
    there = folder / "there"
    there.write_text(f'#!/bin/sh\nexec {enter} {BINARY} "$@"\n')
    there.chmod(0o755)
    cluster = TwoMachines(folder, etcd=(0, 1, FAR)).start([0, 1, 2])
    cluster.binary = there
    cluster.start([FAR])
    cluster.binary = BINARY
    cluster.settle().finish(gyre_job(folder))
    cluster.must("backup", folder / "saved")

    def attempt(is_mended):
        for _ in range(3):
            if cluster.coordinator() == cluster.address(FAR):
                break
            others = [cluster.running[node].pid for node in range(3)]
            send(others, signal.SIGSTOP)
            until(lambda: cluster.coordinator() == cluster.address(FAR), 15)
            send(others, signal.SIGCONT)
            time.sleep(3)
        need(cluster.await_health().coordinator() == cluster.address(FAR), "the far node did not take the lead")
        cluster.must("backup", folder / "saved")
        send(cluster.pids(FAR), signal.SIGSTOP)
        sh("nft 'table ip cut { chain i { type filter hook input priority 0; iifname near drop; }; }'")
        need(until(lambda: cluster.coordinator() not in (cluster.address(FAR), None), 30), "no successor")
        job = cluster.finish(gyre_job(folder), seconds=40)
        if is_mended:
            sh("nft delete table ip cut")
        threading.Timer(1.5, send, [cluster.pids(FAR), signal.SIGCONT]).start()
        result = cluster.call("backup", folder / "saved", binary=there)
        is_saved = any((folder / "saved").glob(f"{job}-*"))
        say("control:" if is_mended else "cut off:", brief(result), "; the new job is in the back-up:", is_saved)
        sh("nft delete table ip cut")
        time.sleep(1)
        cluster.await_health()
        return result.returncode == 0 and not is_saved

    need(not attempt(True), "the control failed")
    if attempt(False) or attempt(False):
        return "`backup` exited 0 without a job that was done before it began"


run(story)
