"""Row durable-62 (rest). A replaced machine that runs no etcd boots again under its old name, and sound jobs are refused or stall.

The name has been given to a new machine, which happens to lead. The two take the lead from each other about once a second. A job stays
`running`, or `repairing` if a copy on the old machine was counted, which nobody can reach. Neither exits, and `status` shows only one.
In the control the old machine stays off, and the job takes some ten seconds.

Promises: P12, P15, P50 (`status` tells the truth about nodes), P205 (a machine that returns after it was replaced exits 2), P32.
Cause: Election::reason_to_replace (src/control/election.cpp) takes any lead with its own address for a dead process's, however often it
comes back. Nodes::join (src/control/coordinator/nodes.cpp) likewise lets two living incarnations with different disks alternate.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Renamed(folder)
    lab.let_the_replacement_lead()
    path, _ = gated_job(folder, count=12)
    if fault:
        lab.boot_the_old_machine()
        time.sleep(2)
    line = [
        "submit",
        path,
        "--set",
        "tuning.shard_size=1",
        "--set",
        "tuning.leg_steps=100000",
        "--set",
        "time.end=0.75",
    ]
    for _ in range(4 if fault else 1):  # now and then one gets through
        if not (job := until(lambda: lab.call(*line).stdout.strip(), 60)):
            return "no job is taken for a minute"
        waited = lab.call("wait", job, "--timeout", 80)
        say("wait:", brief(waited))
        if waited.returncode != 0:
            status = lab.status(job)
            return f"after 80 s the job is {status['state']}, with the reason '{status['reason']}'"


judge(trial)
