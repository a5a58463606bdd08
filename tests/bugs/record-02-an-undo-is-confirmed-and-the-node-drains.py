"""`drain --undo` exits 0 and prints "is serving" on the word of a coordinator that has been replaced. The node goes on draining for good.

Promises: P229 (an address drains until `drain --undo`), P16.

The coordinator's machine is cut off. The others choose a successor, and a node is drained. `drain --undo`, run on the machine that is cut off,
succeeds. After the partition has healed the node is still draining, and takes no work or copies.

Cause: `Departures::is_made` (src/control/coordinator/departures.cpp) holds if the coordinator's own view already shows that service, with no
write to etcd. `Desk::try_to_answer` marks the reply as unconfirmed, but `acceptance_in` (src/client/client.cpp) takes it all the same.
"""

import time

from record_lib import Net
from store_lib import brief, judge, need, say, tw, until


def trial(folder, fault):
    lab = Net(folder, 5).start(range(3)).settle().start(range(3, 5)).settle()
    leader, address = lab.coordinator(), lab.address(4)
    need(leader in range(3), "the coordinator runs no member of etcd")
    if fault:
        lab.isolate([leader])
        need(until(lambda: lab.coordinator() not in (leader, None), 40), "there is no successor")
    drained = lab.call("drain", address, "--timeout", 30)
    need(drained.returncode == 0, f"drain: {brief(drained)}")
    undone = tw(
        f"--net=/run/netns/{lab.name(leader)}",
        lab.binary,
        "drain",
        "--undo",
        address,
        "--cluster",
        lab.file,
        binary="nsenter",
    )
    say("drain --undo:", brief(undone), undone.stdout.strip())
    need(fault or undone.returncode == 0, "the undo fails with no fault")
    lab.mend()
    lab.settle()
    need(until(lab.healthy, 40), "the cluster does not recover")
    time.sleep(5)
    is_draining = next(each["draining"] for each in lab.status()["nodes"] if each["address"] == address)
    return (
        "`drain --undo` succeeded, and the node is still draining" if undone.returncode == 0 and is_draining else None
    )


judge(trial)
