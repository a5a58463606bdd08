"""What the record-NN scripts share: a cluster whose nodes have network namespaces of their own, so that links can be cut.

The clients run on the router between them, and reach every node whatever is cut. It needs root, `ip` and `nft`.
"""

import itertools
import signal
import subprocess

from store_lib import Lab, Path, must, need, send

NETS = itertools.count(10)


class Net(Lab):
    def __init__(self, folder, nodes, etcd=(0, 1, 2)):
        self.net = next(NETS)
        must(
            "mkdir -p /run/netns; mount -t tmpfs none /run/netns; echo 1 > /proc/sys/net/ipv4/ip_forward; nft flush ruleset"
        )
        for node in range(nodes):
            name, net = self.name(node), f"10.{self.net}.{node}"
            must(f"""set -e; ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
                ip addr add {net}.1/24 dev {name}; ip link set {name} up; ip -n {name} addr add {net}.2/24 dev eth0
                ip -n {name} link set eth0 up; ip -n {name} link set lo up; ip -n {name} route add default via {net}.1""")
        super().__init__(folder, etcd)

    def name(self, node):
        return f"n{self.net}x{node}"

    def ip(self, node):
        return f"10.{self.net}.{node}.2"

    def start(self, nodes, *more):
        for node in nodes:
            self.start_under(node, ["nsenter", f"--net=/run/netns/{self.name(node)}"], *more)
        return self

    def cut(self, some, others, match=""):
        one, other = (", ".join(map(self.ip, side)) for side in (some, others))
        rules = "".join(f"ip saddr {{ {a} }} ip daddr {{ {b} }} {match} drop;" for a, b in ((one, other), (other, one)))
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip t {{ chain f {{ type filter hook forward priority 0; {rules} }}; }}\n",
            text=True,
            check=True,
        )

    def isolate(self, some, match=""):
        self.cut(some, [node for node in self.running if node not in some], match)

    def mend(self):
        must("nft flush ruleset")

    def signal_etcd(self, nodes, number=signal.SIGSTOP):
        pids = [
            pid
            for node in nodes
            for pid in self.pids(node)
            if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[0].endswith("etcd")
        ]
        send(need(pids, "no member of etcd runs there"), number)
