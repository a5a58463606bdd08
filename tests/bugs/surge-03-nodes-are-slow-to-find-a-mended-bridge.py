"""Three nodes of eight are cut off for 20 s, and then one link is mended. Some take 10 to 30 s to find it, where 0.16.0 took 3 s.
In the control only that link is whole from the start. It depends on timing.

Promises: P131 and P217 ("A lost link is tried again every 2 s").
Cause: three back-offs multiply. A node tries another relay only every 8 s, its searches share one budget of one in 5 s, and the
bridge forwards none to a peer that it has lost itself.
"""

import time

from lead_lib import judge, need, say, sh, until
from surge_lib import eight_nodes, split

SIDE, BRIDGE, ALLOWED_S = [3, 5, 6], (5, 1), 8


def trial(folder, fault):
    lab, seen = eight_nodes(folder), set()

    def all_were_seen():
        seen.update(node["id"] for node in lab.status().get("nodes", []) if node["standing"] != "absent")
        return seen >= set(SIDE)

    try:
        split(lab, SIDE, [] if fault else [BRIDGE])
        time.sleep(20 if fault else 2)
        need(not fault or lab.ready() == 5, "the partition was not noticed")
        split(lab, SIDE, [BRIDGE])
        began = time.time()
        until(all_were_seen, 40)
        took = time.time() - began
    finally:
        sh("nft delete table ip t")
    say(f"{len(seen)} nodes were seen within {took:.1f} s")
    if took > ALLOWED_S:
        return f"nodes were still absent {took:.0f} s after a way to them was mended"


judge(trial)
