"""`up` takes a folder whose parent others can write to, and only warns. Another user can then take the folder away, with its done jobs.

In the control the parent is sticky, as /tmp is.

Promise: P113 (folders that another user can write to are refused).
Cause: claim_folder (src/deploy/folders.cpp) prints what unsafe_parent_of finds, and goes on.
"""

import subprocess

from lead_lib import Up, brief, gyre_job, judge, say, tw

STRANGER = 65534


def trial(folder, fault):
    folder.chmod(0o777 if fault else 0o1777)
    lab = Up(folder)
    began = tw(*lab.line(2))
    say("up:", brief(began))
    if began.returncode != 0:
        return None if fault and began.returncode == 2 else "up failed"
    job = lab.finish(gyre_job(folder))
    lab.down()
    subprocess.run(["mv", "up", "gone"], cwd=folder, user=STRANGER, group=STRANGER, extra_groups=[], check=False)
    if not lab.up(2).knows(job, 10):
        return "up took the folder, another user moved it away, and the next up has no such job"


judge(trial)
