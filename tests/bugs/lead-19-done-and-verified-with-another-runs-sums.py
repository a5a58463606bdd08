"""Found beside row known-15. A job is `done`, the cluster healthy and `verify` content, though no living node has the job's grid.

As in lead-18, two nodes have a run that was never confirmed, with the same records and other sums. The two that hold the confirmed run
are lost. No disk fails. The other run's sums count as copies, so nothing is repaired or warned of, and every export of the grid fails.
In the control both runs have the same sums.

Promises: P3, P37 (`verify` exits 0 only if every piece is intact twice), P175, P238 (a lost leg is traced again).
Cause: Supervisor::take_stock (src/control/coordinator/supervisor.cpp) sets differs_ by digest(), which covers only the particles'
shards. needs_outcomes() is then false, so the chunks are never compared with the confirmed outcomes.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab, job, confirmed, lines = finish_twice(folder, differ=fault)
    for node in (0, 1):
        subprocess.Popen(lines[node])
    need(
        until(lambda: lab.ready() == 2 and lab.status().get("coordinator") is not None, 40), "the nodes did not return"
    )
    time.sleep(10)
    if lab.state(job) == "done" and grid_total(lab, job, 80) != confirmed:
        return f"the job is done (healthy: {lab.healthy()}, verify exits {lab.call('verify', job).returncode}), but its grid cannot be exported"


judge(trial)
