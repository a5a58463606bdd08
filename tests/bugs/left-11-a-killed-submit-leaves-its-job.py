"""A `submit` that is killed while it waits for slow disks leaves its job, though it printed no id. Trying again makes two.

In the control it is left to finish, on the same disks.

Promise: none with a number. It is the rest of sim-07.
Cause: only the client withdraws a job that was never confirmed.
"""

import subprocess

from lead_lib import BINARY, Lab, gyre_job, judge, need, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    path = gyre_job(folder)
    tracers = [lab.inject(node, "fsync,fdatasync", "delay_enter=1500000") for node in (1, 2)]
    submit = subprocess.Popen([BINARY, "submit", path, "--cluster", lab.file], stdout=subprocess.PIPE, text=True)
    need(until(lambda: lab.status().get("jobs"), 20, 0.05), "the job did not come")
    if fault:
        submit.kill()
    printed = submit.communicate()[0].strip()
    need(bool(printed) != fault, "submit ended too soon, or failed")
    for tracer in tracers:
        tracer.terminate()
    job = printed or lab.finish(path)
    others = lambda: [each["state"] for each in lab.status()["jobs"] if each["id"] != job]
    if not until(lambda: not others(), 20, 1):
        return f"beside the job whose id was printed there is another, which is {others()[0]}"


judge(trial)
