"""The last copies of a done job, on a disk whose reads are slow but sound, are hardly ever copied. The same stalls a `drain` of such nodes.

Promises: P32 and P12 (lost copies are made again), P19, P226.

One of two holders dies. Each read of the other takes 0.4 s, as on a failing disk, so its 144 chunks could be copied in a minute.
After the first few, the copying stands still, while the disk answers reads flat out. The wind is gone, so nothing can be traced again.

Cause: `Repairer::advance` (src/store/repairer.cpp) starts 32 copies at once, whose reads queue on one thread. After 3 s `Courier::tick`
(src/store/courier.cpp) blames the target's disk and gives them all up, but their reads stay queued, and `Courier::put` throws away what they
bring. Each new order queues more, so the queue grows without bound and the reads come ever later.
"""

import time

from store_lib import Lab, file_job, judge, need, say


def trial(folder, fault):
    lab = Lab(folder, etcd=[0]).start([0, 1]).settle()
    job = lab.finish(file_job(folder, every="10min"), "tuning.shard_size=500", "tuning.leg_steps=2")
    (folder / "wind.nc").unlink()
    if fault:
        lab.inject(0, "pread64", "delay_enter=400ms", lab.files(0, job, "chunks"))
    else:
        lab.inject(0, "pread64", "delay_enter=10ms", lab.files(0, job, "chunks"))
    lab.kill([1], wipe=True)
    lab.start([2, 3, 4]).settle()
    for _ in range(24):
        time.sleep(10)
        status = lab.status(job)
        say(status["state"], "with", status.get("chunks_under_replicated"), "chunks short of a copy")
        if status["state"] == "done":
            return None
    need(status.get("chunks_missing") == 0, "the slow disk's chunks are not listed")
    return f"{status['chunks_under_replicated']} chunks still have one copy, after four times as long as reading all of them takes"


judge(trial)
