"""The cluster is called healthy with all copies in one zone, if the zone that was lost had its host's name.

"A node that names none has its host as its zone." Two machines run two nodes each, and one machine is lost. Both copies of every chunk are
then on the other. The job is `done`, and nothing warns. In the control each machine names its zone, and the cluster is unhealthy.

Promises: P221 (unhealthy until another zone is back), P219, P212.
Cause: is_down_to_one_zone (src/control/health.cpp) expects back only the absent members that named a zone, and Ring::Ring
(src/store/holders.cpp) counts no zones unless some node names one.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,))
    for nodes, host in (([0, 1], "left"), ([2, 3], "right")):
        lab.start(nodes, "--host", host, *([] if fault else ["--zone", host])).settle()
    zones = sorted({node["zone"] for node in lab.status()["nodes"]}, key=str)
    job = lab.finish(gyre_job(folder))
    lab.kill([2, 3])
    time.sleep(3)
    need(lab.call("wait", job, "--timeout", 60).returncode == 0, "the job was not repaired")
    say("zones:", zones, "; warnings:", lab.status()["warnings"])
    if lab.stays_healthy(10):
        return "the cluster is healthy, with one of its two zones lost and every copy on one machine"


judge(trial)
