"""Half of what a cancelled job had stored is on no living node, and the cluster is called healthy, with no chunk missing.

A cancelled job gets no spare copies and is never traced again, so its results are those that most need a warning. When two of four nodes
are away, `stored_bytes` just halves. With one living copy the cluster is unhealthy; with none it is healthy, so an operator sees no reason
to bring the two back, and `forget`s them. In the control one node is away, and nothing is lost.

Promises: P175 (not healthy while chunks have too few copies), P216, P44, P48.
Cause: Supervisor::status(census) (src/control/coordinator/supervisor.cpp) counts `missing` only for done jobs, and Catalog::refresh
leaves legs with no copy out of `legs_short`. status() overwrites the recorded totals, which would have shown the loss.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(4))
    job = lab.submit(gyre_job(folder, count=4000, end=10000.0, every=1.0), "tuning.leg_steps=1000")
    need(until(lambda: lab.status(job)["stored_until"] > 30, 60), "nothing was stored")
    need(lab.call("cancel", job).returncode == 0, "cancel failed")
    time.sleep(8)
    kept = lab.call("read", job).stdout.count("\n")
    lab.kill([1, 3] if fault else [1])
    time.sleep(10)
    read = lab.call("read", job)
    left, status = read.stdout.count("\n"), lab.status(job)
    say(
        f"{left} of {kept} records; read exits {read.returncode}; missing {status['chunks_missing']}; healthy: {lab.healthy()}"
    )
    if left < 0.8 * kept and lab.stays_healthy(5):
        return f"healthy, with {status['chunks_missing']} chunks missing, though only {left} of a cancelled job's {kept} records are left"


judge(trial)
