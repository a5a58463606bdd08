"""Once the coordinator is lost together with etcd's quorum, `status` shows the dead nodes as present, for as long as that lasts.

Three nodes run etcd. Two are killed, the coordinator among them. Twenty seconds later `status` calls all three `present`, and
`tidewright_node_up` is 1 for each, just when the operator must find out which machines to restart. In the control the coordinator
is the one that survives, and the two are `absent`.

Promises: P50 (`status` tells the truth about nodes: the present and the absent), P217 (a node that refuses connections is absent).
Cause: Client::cluster_as_told (src/client/client.cpp) marks the jobs of a node's last bulletin as paused, but passes on its standings.
"""

import re
import time

from lead_lib import Lab, need, run, say


def dead_but_shown(folder, with_coordinator):
    lab = Lab(folder).start(range(3)).settle()
    coordinator = lab.coordinator()
    need(coordinator is not None, "nobody leads")
    others = [node for node in range(3) if node != coordinator]
    dead = [coordinator, others[0]] if with_coordinator else others
    lab.kill(dead)
    time.sleep(20)
    nodes = need(lab.status().get("nodes"), "`status` lists no nodes")
    metrics = lab.call("status", "--prometheus").stdout
    shown = {node["address"] for node in nodes if node["standing"] == "present"}
    shown |= set(re.findall(r'^tidewright_node_up\{.*address="(.*)"\} 1$', metrics, re.M))
    say(folder.name, "dead:", [lab.address(node) for node in dead], "present or up:", sorted(shown))
    lab.kill()
    return sorted(shown & set(map(lab.address, dead)))


def story(folder):
    need(not dead_but_shown(folder / "control", False), "the control failed")
    wrong = dead_but_shown(folder / "trigger", True)
    return wrong and f"`status` shows {' and '.join(wrong)} as present, 20 s after they were killed"


run(story)
