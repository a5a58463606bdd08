"""Row known-15. A done job's grid is exported with exit 0 from a run that was never confirmed, and differs from the one exported before.

Two nodes finish a job while etcd is out of reach, and stop. Two others trace it again, with the same records but other weights between
them, and it is done. (The physics breaks the rules for that; a scalar that changed unseen would do too.) The first two then return in
place of the others, unable to write to their deeds. In the control they can write, and the export is the confirmed one, or fails.

Promises: P146 (only the confirmed results are served), P238, P64.
Cause: Control::on_request (src/control/control.cpp) answers ask::Outcomes from any deed whose Stamp::is_for the digest, even a merely
`finished` one, and even if etcd has the true outcomes. Supervisor::digest leaves the sums out.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab, job, confirmed, lines = finish_twice(folder)
    for node in (0, 1):
        full = strace("write,pwrite64,writev,pwritev", "error=ENOSPC", [lab.data(node) / f"{job}.job"])
        subprocess.Popen([*(full if fault else []), *lines[node]])
    time.sleep(12)
    if (now := grid_total(lab, job)) not in (None, confirmed):
        return f"the done job's grid summed to {confirmed:.0f}, and is now exported with a sum of {now:.0f}"


judge(trial)
