"""`read` of a job of 8,000 legs fetches its results several times over. In the control the job has 2,000 legs.

Promise: P166 (a reader asks for nothing twice while bytes arrive).
Cause: a reader may hold 32 MiB, which is less than one slice of every leg. So it keeps a part of each, and asks again for the rest.
"""

import subprocess
from pathlib import Path

from store_lib import Lab, brief, gyre_job, judge, need


def bytes_on_loopback():
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split()[1])


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    path = gyre_job(folder, count=400, end=80.0 if fault else 20.0, every=0.01)
    job = lab.submit(path, "time.step=0.01", "tuning.leg_steps=1", "tuning.shard_size=400")
    need(lab.call("wait", job).returncode == 0, "the job is not done")
    before = bytes_on_loopback()
    read = lab.call("read", job, out=subprocess.DEVNULL)
    need(read.returncode == 0, f"read: {brief(read)}")
    times = (bytes_on_loopback() - before) / lab.status(job)["stored_bytes"]
    lab.close()
    return f"the reader fetched {times:.1f} times what is stored" if times > 1.5 else None


judge(trial)
