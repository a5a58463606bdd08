"""Row promises-21 (rest). Once a repair has run for a minute, a node's restart makes `export --partial` give up at once.

A done job is being traced again. One of two nodes is away for five seconds, and the job is done again soon after. The export does not
wait: it exits 0 with cut trajectories, as after a loss for good. It does label them so. In the control the same restart comes in the
repair's first seconds, and the export waits and is whole.

Promises: P198 (a read of a job that has been done waits up to a minute for a repair), P29; operating.md ("While a repair may still
succeed, it first waits for up to a minute").
Cause: Supervisor::reconcile_done (src/control/coordinator/supervisor.cpp) measures the minute from holed_at_, and not from the start of
the hindrance. Results::drive (src/client/results.cpp) settles as soon as it sees is_beyond_repair once.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *
import netCDF4


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(2))
    path, gate = gated_job(folder)
    gate.touch()
    job = lab.finish(path)
    gate.unlink()
    lab.kill()
    for node in range(2):
        for file in lab.files(node, job, "chunks"):
            file.unlink()
    lab.in_order(range(2))
    time.sleep(65 if fault else 5)
    need(lab.state(job) == "repairing", "the repair is not under way")
    lab.kill([1])
    began = time.time()
    export = subprocess.Popen(
        [BINARY, "export", job, "--partial", "-o", folder / "out.nc", "--cluster", lab.file],
        stderr=subprocess.PIPE,
        text=True,
    )
    time.sleep(5)
    gate.touch()
    lab.start([1])
    must_do(lab.call("wait", job, "--timeout", 40))
    mended = time.time() - began
    say("export:", export.communicate(timeout=90)[1].strip())
    if export.returncode != 0:
        return f"the export failed, though the job was done again after {mended:.0f} s"
    with netCDF4.Dataset(folder / "out.nc") as data:
        if data.tidewright_complete != 1:
            return f"the export exited 0 with cut trajectories, though the job was done again {mended:.0f} s after it began"


judge(trial)
