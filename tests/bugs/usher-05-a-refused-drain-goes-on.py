"""`drain` exits 1 because too few nodes would stay, and the node drains all the same.

Of three nodes, one is drained. Just then another pauses, and etcd takes two seconds over a write, as it does when its leader's machine
goes. `drain` says "results need two nodes, and 1 would stay", which is to change nothing. But the node is draining from then on.
In the control the other node has paused earlier: the refusal is the same, and nothing changes.

Promise: P227 (`drain` exits 1 and changes nothing if too few nodes would stay).
Cause: Departures::begin (src/control/coordinator/departures.cpp) runs check_who_stays on the client's repetition of a request that it
has already taken, and returns that refusal.
"""

import signal
import threading
import time

from lead_lib import Lab, brief, need, run, say, send


def drains_though_refused(folder, is_meanwhile):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    need(lab.coordinator() == 0, "node 0 does not lead")
    etcd, other = lab.pids(0)[1:], lab.pids(1)
    send(other, signal.SIGSTOP)
    time.sleep(0 if is_meanwhile else 4)
    send(etcd, signal.SIGSTOP)
    threading.Timer(2, send, (etcd, signal.SIGCONT)).start()
    drained = lab.call("drain", lab.address(2), "--timeout", 10)
    time.sleep(4)
    send(other, signal.SIGCONT)
    draining = [node["address"] for node in lab.settle().status()["nodes"] if node["draining"]]
    say(folder.name, brief(drained), "; draining:", draining)
    lab.kill()
    return drained.returncode == 1 and "would stay" in drained.stderr and bool(draining)


def story(folder):
    need(not drains_though_refused(folder / "control", False), "the control failed")
    if any(drains_though_refused(folder / f"trigger{nth}", True) for nth in range(3)):
        return "`drain` refused, since too few nodes would stay, and the node is draining"


run(story)
