"""A deletion from before `restore` still erases the job, if its nodes were only away, and not forgotten.

A job is deleted while two nodes are away. All stop. etcd's node starts on an old copy of its folder, with those two, so the job is back.
`restore` finds it, and exits 0. Then the other nodes return, and the job is erased. In the control they are forgotten before `restore`,
and the job stays.

Promises: P381 and docs/moving.md ("No earlier deletion then ends it"), P370, P146.

Cause: a note is void only if its node's list of disks is older than the one at the restore (is_void, src/control/coordinator/deeds.cpp).
Desk::judge_copy affirms the job with the list that is there, and issues no new one. So nodes that were away have that very list.
"""

import signal
import time

from store_lib import Lab, brief, gyre_job, judge, must, need, say, until

BEHIND, NOTERS = [1, 2], [3, 4]


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(5)).settle()
    job = lab.finish(gyre_job(folder, count=200), seconds=30)
    whole = lab.call("read", job).stdout
    need(lab.call("backup", folder / "saved").returncode == 0, "backup")
    lab.kill(number=signal.SIGTERM)
    must(f"cp -a {lab.data(0)} {folder}/old")
    lab.start([0, *NOTERS]).settle()
    need(lab.call("delete", job).returncode == 0, "delete")
    lab.kill(number=signal.SIGTERM)
    must(f"rm -r {lab.data(0)} && mv {folder}/old {lab.data(0)}")

    lab.start([0, *BEHIND]).settle()
    need(lab.knows(job), f"it did not return: {lab.status(job)}")
    if not fault:
        need(lab.call("forget", *map(lab.address, NOTERS)).returncode == 0, "forget")
        time.sleep(4)
    restored = lab.call("restore", folder / "saved", timeout=40)
    say("restore:", brief(restored), restored.stdout.strip())
    need(restored.returncode == 0 and lab.call("read", job).stdout == whole, "the job is not whole")
    lab.start(NOTERS).settle()
    until(lambda: not lab.having(job, "chunks"), 10)
    read = lab.call("read", job)
    say("read:", brief(read), "; nodes with its chunks:", lab.having(job, "chunks"))
    if read.stdout != whole:
        return "a deletion from before the restore erased the job"


judge(trial)
