"""After a `move`, `drain` calls two nodes safe to stop, though their true disks have the only copies of legs that `stored_until` confirmed.

This is noted-12, with one more step. All nodes stop, `move` gives them a new etcd, and two start on old copies of their folders. The job
is cancelled. It then reads short with no warning, and the drain passes. In the control there is no `move`: the read warns, and the drain
waits. The wind is away, so that nothing is traced again meanwhile.

Promises: P28, P44, P173, P186 (`move` loses nothing), P428 (`drain` never calls such a holder safe while it runs on an old copy).

Cause: an unfinished job's mark is only in etcd (src/control/coordinator/mark_book.cpp), and `move` begins with an empty one. The mark is
then in doubt, but uncounted_disks (src/control/coordinator/uncounted.cpp) takes an old copy for the disk itself.
"""

import signal
import time

from store_lib import Lab, brief, file_job, judge, must, need, say, until

HOLDERS, START = [1, 2], 1577836800
SLOW = ("particles.count=20000", 'time.step="0.1s"', "tuning.leg_steps=18000", "tuning.shard_size=500")


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    lab.kill(HOLDERS, number=signal.SIGTERM)
    for node in HOLDERS:
        must(f"cp -a {lab.data(node)} {folder}/old{node}")
    lab.start(HOLDERS).settle()
    job = lab.submit(file_job(folder, every="30min"), *SLOW)
    need(until(lambda: (lab.status(job).get("stored_until") or 0) > START, 40), "nothing is stored")
    confirmed = lab.status(job)["stored_until"] - START
    lab.kill(number=signal.SIGTERM)
    (folder / "wind.nc").unlink()
    if fault:
        need(lab.call("move", "--etcd", lab.address(0), "--nodes", 4).returncode == 0, "move")
    for node in HOLDERS:
        lab.data(node).rename(folder / f"true{node}")
        (folder / f"old{node}").rename(lab.data(node))
    lab.start(range(4)).settle()
    need(lab.knows(job), f"the job is unknown: {lab.status(job)}")
    time.sleep(3)
    need(lab.call("cancel", job).returncode == 0, "cancel")
    read = lab.call("read", job, timeout=70)
    shown = lab.status(job)["stored_until"] - START
    drained = lab.call("drain", *map(lab.address, HOLDERS), "--timeout", 15)
    say(f"confirmed until {confirmed} s, now {shown} s; read: {brief(read)}; drain: {brief(drained)}")
    need(shown < confirmed, "the holders had nothing alone")
    if drained.returncode == 0:
        return "both were called safe to stop, with confirmed legs only on their true disks"
    if read.returncode == 0 and "warning" not in read.stderr:
        return "the read was short, with no warning"


judge(trial)
