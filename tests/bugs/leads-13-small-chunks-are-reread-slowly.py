"""A node rereads chunks of 2 KB at 0.5 GB a day, and not at about 9. In the control they have 160 KB.

Promise: P234.
Cause: the scrubber counts each read as 32 KiB at least.
"""

import re
import subprocess
import time

from lead_lib import Lab, gyre_job, judge, need

SECONDS = 20


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(2))
    lab.finish(gyre_job(folder, count=20000), f"tuning.shard_size={20 if fault else 2000}", "tuning.leg_steps=50")
    time.sleep(5)
    watch = ["timeout", str(SECONDS), "strace", "-fy", "-e", "trace=pread64", "-p", str(lab.running[1].pid)]
    calls = subprocess.run(watch, capture_output=True, text=True).stderr
    sizes = need(re.findall(r"\.chunks>.*= (\d+)$", calls, re.M), "no chunk was read")
    each_day = sum(map(int, sizes)) * 86400 / SECONDS / 1e9
    if each_day < 3:
        return f"it rereads {each_day:.1f} GB a day"


judge(trial)
