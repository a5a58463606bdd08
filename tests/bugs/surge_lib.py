"""What the surge-NN scripts share: a partition that some links cross."""

import subprocess

from lead_lib import Lab, need

NODES = 8


def eight_nodes(folder):
    lab = Lab(folder, etcd=(0,)).in_order(range(NODES))
    need(lab.coordinator() == 0, "another node leads")
    return lab


def split(lab, side, bridges=()):
    """Cuts the nodes' own port between `side` and the rest, but for those links, in place of any earlier cut."""
    pairs = [(a, b) for a in side for b in range(NODES) if b not in side and (a, b) not in bridges]
    ends = ", ".join(f"{lab.ip(a)} . {lab.ip(b)}, {lab.ip(b)} . {lab.ip(a)}" for a, b in pairs)
    drops = " ".join(f"ip saddr . ip daddr {{ {ends} }} tcp {port} 5400 drop;" for port in ("sport", "dport"))
    chain = f"chain i {{ type filter hook input priority 0; {drops} }}"
    rules = f"table ip t\ndelete table ip t\ntable ip t {{ {chain}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def verdicts(lab, text):
    """The lines with that text in the logs of all nodes."""
    return [line for node in range(NODES) for line in lab.log(node).splitlines() if text in line]
