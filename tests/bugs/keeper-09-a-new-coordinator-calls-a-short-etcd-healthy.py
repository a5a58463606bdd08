"""For seconds after each change of coordinator, a cluster is healthy though a member of etcd has long been gone.

One of etcd's three machines goes without a word, and `status` says so. The coordinator, which runs no member, is then restarted.
Its successor gives tidewright_cluster_healthy 1 and tidewright_cluster_etcd_members_lacking 0. A rolling restart that waits for
health at each step may go on at just that moment, and take the quorum. The control has no restart.

Promises: P175 (not healthy while etcd lacks a member), P212, P213 (counts are left out until a coordinator has counted).
Cause: Tenure::members_lacking_ (src/control/coordinator/tenure.cpp) begins empty, and the first roll call ends only once the silent
member has timed out. Health::of takes that for a count.
"""

import signal
import time

from store_lib import Lab, judge, need, send, until

MEMBERS = (3, 4, 5)


def trial(folder, fault):
    lab = Lab(folder, etcd=MEMBERS).start(range(6)).settle()
    lab.vanish([5])
    need(
        until(lambda: any("etcd lacks" in each for each in lab.status().get("warnings", [])), 30),
        "the member was not missed",
    )
    for _ in range(10):
        time.sleep(1)
        if (leader := lab.coordinator()) in MEMBERS:
            send([lab.running[leader].pid], signal.SIGSTOP)
            time.sleep(3)
            send([lab.running[leader].pid], signal.SIGCONT)
    time.sleep(8)
    leader = lab.coordinator()
    need(leader in (0, 1, 2), f"node {leader} leads")
    if fault:
        lab.kill([leader], number=signal.SIGTERM)
        lab.start([leader])
    healthy, end = [], time.time() + 12
    while time.time() < end:
        if "tidewright_cluster_healthy 1" in lab.call("status", "--prometheus").stdout:
            healthy.append(time.time())
        time.sleep(0.1)
    lab.close()
    if healthy:
        return f"{len(healthy)} answers over {healthy[-1] - healthy[0]:.1f} s called the cluster healthy, with a member of etcd gone"


judge(trial)
