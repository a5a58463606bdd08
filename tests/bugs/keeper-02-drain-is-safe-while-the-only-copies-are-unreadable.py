"""`drain` calls nodes safe to stop while their files, the only copies of a done job, cannot be read for a while.

Four of six nodes are drained. Their folders are on one shared file system, whose reads fail with ESTALE for a time. No byte is
harmed. `drain` exits 0 although `status` counts chunks with no living copy. The fault passes, the "safe" nodes are destroyed,
and the job, whose wind is gone, is lost. The control has no fault.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145 (files that cannot be read for a while
count again).
Cause: Shelf::drop (src/store/shelf.cpp) withdraws a chunk at its first failed read. Departures::hindrance
(src/control/coordinator/departures.cpp) waits for chunks with one copy, but not for those with none, and does not know that a
leaving node has files in doubt. So the worse the shortage, the sooner the drain ends.
"""

import time

from store_lib import Lab, brief, file_job, judge, need, say

OLD = (2, 3, 4, 5)


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(6))
    job = lab.finish(file_job(folder))
    records = lab.call("read", job).stdout
    (folder / "wind.nc").unlink()
    time.sleep(8)  # for the spares
    need(lab.call("verify", job).returncode == 0, "verify")
    tracers = [
        lab.inject(node, "pread64", "error=ESTALE", lab.files(node, job, "chunks"))
        for node in OLD
        if fault and lab.files(node, job, "chunks")
    ]
    addresses = [lab.address(node) for node in OLD]
    drained = lab.call("drain", *addresses, "--timeout", 60)
    missing = lab.status(job).get("chunks_missing")
    say("drain:", brief(drained), "| chunks_missing:", missing)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    if drained.returncode != 0:
        drained = lab.call("drain", *addresses, "--timeout", 60)
        need(drained.returncode == 0, f"drain, with the fault gone: {brief(drained)}")
    lab.kill(OLD, wipe=True)
    read = lab.call("read", job)
    say("read:", brief(read))
    if read.returncode != 0 or read.stdout != records:
        return f"drain exited 0 with {missing} chunks missing, and the job is lost: read: {brief(read)}"


judge(trial)
