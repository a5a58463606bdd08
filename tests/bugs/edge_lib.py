"""Large clusters, limited links and the stated bound on memory. It adds to stress_lib."""

import contextlib, json, os, re, signal, subprocess, time
from pathlib import Path

import stress_lib
from stress_lib import BINARY, CORES, NoVerdict, brief, gyre_job, need, run, say, send, sh, tw, until  # noqa: F401


class Cluster(stress_lib.Cluster):
    """It may have more than 254 nodes, and `form` begins it."""

    def ip(self, node):
        return f"127.0.{9 + node // 250}.{node % 250 + 1}"

    def form(self, nodes, seconds=120):
        self.start(range(nodes), "--nodes-here", str(nodes))
        need(until(lambda: self.call("begin", timeout=60).returncode == 0, seconds), "begin")
        return self.settle(seconds)

    def logs(self):
        return "".join(path.read_text() for path in self.folder.glob("log*"))

    def upsets(self):
        """Changes of coordinator since the first, and verdicts of absence."""
        logs = self.logs()
        return logs.count("taking over as coordinator") - 1, logs.count(" is absent: ")

    def seconds_of(self, node):
        """The processor time of a node's own process."""
        return (
            sum(map(int, Path(f"/proc/{self.running[node].pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]))
            / 100
        )


def allowed_mib(field, particles, threads=1):
    """docs/cluster.md, Memory."""
    return field + particles + 96 + 32 * threads + 3 * field // 16 + min(particles // 8, 256)


def limit_links(cluster, nodes, mbit):
    """Each node may send that much to others. etcd's traffic is left alone. Class 1:n+1 counts node n's bytes."""
    lines = ["qdisc add dev lo root handle 1: htb"]
    for node in range(nodes):
        lines += [
            f"class add dev lo parent 1: classid 1:{node + 1:x} htb rate {mbit}mbit burst 64k cburst 64k quantum 9000",
            f"qdisc add dev lo parent 1:{node + 1:x} bfifo limit {max(mbit * 6250, 100000)}",
        ]  # 50 ms
        lines += [
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {cluster.ip(node)} match ip {end} 5400 0xffff "
            f"flowid 1:{node + 1:x}"
            for end in ("sport", "dport")
        ]
    sh("tc qdisc del dev lo root; ip link set lo mtu 9000")
    need(subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True).returncode == 0, "tc")


def sent_bytes():
    """By node, under limit_links."""
    return {
        int(number, 16) - 1: int(sent)
        for number, sent in re.findall(r"class htb 1:(\w+) .*\n Sent (\d+)", sh("tc -s class show dev lo"))
    }
