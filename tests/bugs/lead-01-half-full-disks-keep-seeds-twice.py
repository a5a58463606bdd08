"""Row known-01. Five nodes all run etcd, two lose their disks, and a submitted job can never finish: its seeds were on those two alone.

Each disk holds more results than it can still take, though the seeds would fit several times over. `submit` exits 0 without a
word, and the cluster is healthy. In the control the disks have plenty of room, and the job outlives the same loss.

Promises: P38 and P39 (two of five may lose their disks with no effect), P240 (each node that runs etcd gets the seeds), P27, P12.
Cause: has_room in SeedFiles::targets (src/control/coordinator/seed_files.cpp) treats every copy beyond the second as a spare, even on
etcd's nodes, so the room goes to results, which could be traced again. SeedFiles::shortfall warns only below `copies`.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=range(5)).own_disks(range(5), 640).start(range(5)).settle()
    lab.finish(gyre_job(folder, count=40000, every=0.01), "copies=3")
    if fault:
        for disk in lab.disks.values():
            disk.fill(but=220 * MIB)  # most of which is kept for etcd
    queue = fill_queue(lab)
    path = seeded_job(folder, rows=100000, end=0.1)
    submitted = lab.call("submit", path)
    if submitted.returncode != 0:
        return None if fault else f"submit: {brief(submitted)}"
    job = submitted.stdout.strip()
    time.sleep(10)
    held = {node: sum(file.stat().st_size for file in lab.files(node, job, "seeds")) for node in range(5)}
    say("results, MB:", lab.stored_mb(), "seeds, bytes:", held, "healthy:", lab.healthy(), submitted.stderr)
    lost = sorted(held, key=held.get)[-2:]
    lab.kill(lost, wipe=True)
    for disk in lab.disks.values():
        (disk.path / "filler").unlink(missing_ok=True)
    lab.start(lost).settle()
    cancel_all(lab, queue)
    if lab.call("wait", job, "--timeout", 30).returncode != 0:
        return f"two of five disks were lost, and the job is {lab.state(job)}: {lab.status(job)['reason']}"
    need(lab.call("read", job).stdout == reference(path), "the records are not the reference's")


judge(trial)
