"""A node whose link to etcd flaps exits 2, as "another node is running" at its address, though that process is dead.

The coordinator of two nodes is killed, and comes back with an empty disk. The other node's process is paused, so nobody takes the lead.
The new process reaches etcd only now and then. After exit 2 neither the systemd unit nor the Slurm script starts it again.
In the control the link is sound.

Promises: P12, P14, P16.
Cause: Election::look (src/control/election.cpp) sets vigil_seen_ to 0 when a look fails. Election::consider then counts the same
old vigil as a new one, and four of those prove a living namesake.
"""

import re
import signal
import subprocess
import time

from ops_lib import Cluster, need, run, say, send, sh, until


def rule(port, verdict):
    text = f"table ip t {{ chain i {{ type filter hook input priority 0; tcp dport {port} counter {verdict}; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input="table ip t\ndelete table ip t\n" + text, text=True, check=True)


def has_traffic():
    return "packets 0 " not in sh("nft list table ip t")


def attempt(folder, flaps):
    cluster = Cluster(folder, etcd=(0,)).start([0]).settle().start([1]).settle()
    other = [cluster.running[0].pid]
    send(other, signal.SIGSTOP)
    need(until(lambda: "taking over" in cluster.log(1), 20), "the lead did not pass")
    send(other, signal.SIGCONT)
    cluster.settle()
    time.sleep(3)
    port = re.search(r'client = "[^"]*:(\d+)"', cluster.file.read_text())[1]
    send(other, signal.SIGSTOP)
    cluster.kill([1], wipe=True)
    led = cluster.log(1).count("taking over")
    node = cluster.start([1]).running[1]
    end = time.time() + 240

    def is_over():
        return node.poll() is not None or cluster.log(1).count("taking over") > led or time.time() > end

    for seconds in (8, 9, 10, 11, *[12] * 11):
        rule(port, "accept")
        until(lambda: has_traffic() or is_over(), 30, 0.02)
        time.sleep(0.2)
        if flaps:
            rule(port, "reject with tcp reset")
        until(is_over, seconds)
    sh("nft delete table ip t")
    status, words = node.poll(), cluster.log(1).splitlines()[-1]
    say("flapping:" if flaps else "control:", f"exit {status}: {words}")
    cluster.kill()
    return None if status is None else f"the only process at its address exits {status}: {words}"


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)
