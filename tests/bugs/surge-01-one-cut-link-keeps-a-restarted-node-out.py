"""A node starts during a partition, in which it reaches only etcd. All its links are then mended but that to the gatherer of its group.
It stays absent for as long as that one is cut. In the control another link stays cut.

Promises: P17, P149 and P50.
Cause: the node is let in through etcd, and soon called absent. Pulses go to it only through its gatherer, and Reachability::look_at
seeks no way round to an absent node, which is to look for its own. But one that has had no pulse has no view, and sends no report.
"""

import subprocess
import time

from lead_lib import Lab, judge, need, say, sh, until

NODES, BYSTANDER, GATHERER, LAST = 5, 2, 3, 4


def cut_from(lab, nodes):
    """Only the nodes' own port, and in place of any earlier cut."""
    one, others = lab.ip(LAST), "{ " + ", ".join(map(lab.ip, nodes)) + " }"
    drops = " ".join(
        f"ip saddr {source} ip daddr {target} tcp {port} 5400 drop;"
        for source, target in ((one, others), (others, one))
        for port in ("sport", "dport")
    )
    chain = f"chain i {{ type filter hook input priority 0; {drops} }}"
    rules = f"table ip t\ndelete table ip t\ntable ip t {{ {chain}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(NODES))
    need(lab.coordinator() == 0, "another node leads")
    lab.kill([LAST])
    try:
        cut_from(lab, range(LAST))
        lab.start([LAST])
        time.sleep(7)
        cut_from(lab, [GATHERER if fault else BYSTANDER])
        began = time.time()
        is_back = until(lambda: lab.ready() == NODES, 40)
    finally:
        sh("nft delete table ip t")
    if is_back:
        return say(f"back after {time.time() - began:.1f} s")
    need(until(lambda: lab.ready() == NODES, 15), "the node stays out without the cut too")
    return "the node was absent for 40 s, until its one cut link was mended"


judge(trial)
