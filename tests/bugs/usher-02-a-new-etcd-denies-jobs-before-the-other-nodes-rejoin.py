"""After etcd's machines are replaced, the cluster is healthy and denies its jobs, until one of the other nodes has rejoined.

Five nodes have a done job and a running one, and all stop. The three that run etcd come back on empty disks, ten seconds before the
other two. Meanwhile `status ID` exits 2 with "there is no job", a `wait` that was running ends with exit 2, and `status` is healthy
with no jobs. Both jobs then return. In the control the other two start first.

Promises: P144 and P27 (a job outlives etcd's disks, and is never forgotten), P43 (`wait` lasts through restarts), P175.
Cause: Coordinator::look_around (src/control/coordinator/coordinator.cpp) stops gathering 1.5 s after the last join, also in an etcd
that has only just been founded. Only a move makes it await anyone.
"""

import subprocess
import time

from lead_lib import BINARY, Lab, await_first_leg, gated_job, gyre_job, need, run, say, until

ETCD = [0, 1, 2]


def wrong_answers(folder, are_late):
    lab = Lab(folder).start(range(5)).settle()
    done = lab.finish(gyre_job(folder))
    running = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, running)
    waiting = subprocess.Popen([BINARY, "wait", running, "--cluster", lab.file], stderr=subprocess.DEVNULL)
    time.sleep(2)
    lab.kill(ETCD, wipe=True)
    lab.kill()
    wrong = set()
    if are_late:
        lab.start(ETCD)
        began = time.time()
        while time.time() - began < 10:
            if lab.call("status", done).returncode == 2:
                wrong.add("`status` denied a done job")
            status = lab.status()
            if status.get("healthy") and not status["jobs"]:
                wrong.add("the cluster was healthy with no jobs")
            time.sleep(0.3)
        lab.start([3, 4])
    else:
        lab.start([3, 4, *ETCD])
    need(until(lambda: lab.state(done) == "done" and lab.state(running) == "running", 60), "the jobs did not return")
    if waiting.poll() == 2:
        wrong.add("`wait` exited 2")
    say(folder.name, sorted(wrong))
    waiting.kill()
    lab.kill()
    return sorted(wrong)


def story(folder):
    need(not wrong_answers(folder / "control", False), "the control failed")
    return "; ".join(wrong_answers(folder / "trigger", True))


run(story)
