"""`drain` is refused for a false reason if etcd's leader has just hung.

Four of five members are paused in turn, and the fifth one's node is drained. If the paused one led etcd, `drain` exits 1 with
"etcd would have 0 of its 5 members, and no quorum: leave its nodes out", though three would stay, and nothing is drained.
In the control `drain` comes three seconds after the pause.

Promises: P15, P38 (two of five members may be away with no effect), P173.
Cause: call_roll (src/cli/departures.cpp) asks once, and a read that is asked during an election is never answered.
"""

import signal
import time

from ops_lib import Cluster, brief, need, run, say, send


def attempt(cluster, delay):
    for node in range(4):
        cluster.settle().await_health()
        leaver = cluster.address(4)
        send(cluster.pids(node)[1:], signal.SIGSTOP)
        time.sleep(delay)
        drained = cluster.call("drain", leaver, "--timeout", 40)
        say(f"node {node}, after {delay} s:", brief(drained))
        send(cluster.pids(node), signal.SIGCONT)
        if drained.returncode != 0:
            return brief(drained)
        cluster.must("drain", "--undo", leaver)
    return None


def story(folder):
    cluster = Cluster(folder, etcd=range(5)).start(range(6))
    need(not attempt(cluster, 3), "the control failed")
    return attempt(cluster, 0) or attempt(cluster, 0)


run(story)
