"""Row known-08. `drain` calls a node safe to stop while it holds the only sound copy of a done job's chunks.

Three nodes each have a copy. A stretch of the file rots unseen on two of them, and the third is drained and destroyed, as the manual
says. Since the wind is gone, the results are lost for good. In the control `verify` runs first, and the same drain loses nothing.

Promises: P173 (nodes that are safe to stop take no copy that a done job needs), P226, P33.
Cause: Departures::hindrance (src/control/coordinator/departures.cpp) goes by Catalog::count_relying_on, that is, by what holders once
reported. Nobody rereads the copies that the drain relies on.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(file_job(folder, "count = 20000", "10min"))
    records = must_do(lab.call("read", job)).stdout
    size = lab.status(job)["stored_bytes"]
    need(until(lambda: all(lab.stored(node) >= size for node in range(3)), 60), "no third copy was made")
    time.sleep(2)
    (folder / "wind.nc").unlink()
    for node in (0, 1):
        for file in lab.files(node, job, "chunks"):
            spoil(file, every=65536, first=file.stat().st_size * 2 // 5)
    if not fault:
        lab.call("verify", job)
        need(until(lambda: lab.call("verify", job).returncode == 0, 40, 1), "the damage was not mended")
    drained = lab.call("drain", lab.address(2), "--timeout", 60)
    say("drain:", drained.stdout.strip(), brief(drained))
    if drained.returncode != 0:
        return None if fault else "drain failed"
    lab.kill([2], wipe=True)
    read = lab.call("read", job)
    if read.returncode != 0 or read.stdout != records:
        return f"drain exited 0, the node was destroyed, and the done job cannot be read: {brief(read)}"


judge(trial)
