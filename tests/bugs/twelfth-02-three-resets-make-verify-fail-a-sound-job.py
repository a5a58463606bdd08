"""`verify` gives up a sound holder after three resets of its connection, and says that a whole job needs a repair.

One holder's disk takes some 45 s to reread the job. The client's connection to it is reset three times in 11 s, and never
again. No node restarts. `verify` exits 1: "no answer from the node", "80 chunks are intact on only one disk".
The control has the same slow disk, and one reset.

Promises: P16 (resets are outlasted), P18 (a client that is cut from holders still verifies).
Cause: Verifier::on_broken (src/client/verifier.cpp) takes each broken connection for a restart of the holder.
"""

import threading
import time

from lead_lib import brief, gyre_job, judge, need, say, sh
from record_lib import Net


def trial(folder, fault):
    lab = Net(folder, 2, etcd=(0,)).in_order(range(2))
    job = lab.finish(gyre_job(folder, count=2000), "tuning.shard_size=100", "tuning.leg_steps=50")
    lab.inject(1, "pread64,preadv,preadv2,read", "delay_enter=200000", lab.files(1, job, "chunks"))
    closed = []

    def reset():
        for _ in range(3 if fault else 1):
            time.sleep(3.6)
            closed.append(sh(f"ss -HK dst {lab.ip(1)}"))

    resets = threading.Thread(target=reset)
    resets.start()
    verified = lab.call("verify", job, timeout=90)
    resets.join()
    say("verify:", verified.stdout.splitlines(), brief(verified))
    need(closed[0], "no connection was reset")
    need(lab.state(job) == "done", "the job is not done")
    if verified.returncode != 0:
        return f"verify of a sound job: {brief(verified)}"


judge(trial)
