"""With no fault, `drain` does not end while small jobs are being submitted, though the node has nothing left to hand over.

One user who submits four jobs a second is enough, and so are eight who submit without a pause. Some paces in between leave gaps.
`drain` says that "the record of job ... is being copied", each time of a new job, of which the leaving node holds nothing. It ends
within seconds once the submitting stops. In the control the users stop as the drain begins.

Promises: P226 (jobs go on during a drain), P228 (it waits for full disks or an absent node), P160 (the promises hold under load).

Cause: Departures::hindrance (src/control/coordinator/departures.cpp) waits for the deed of every job, even one that is still being
submitted and that no leaving node has. Desk::judge_departure (desk.cpp) needs no hindrance from the question until every node has
reported again, so one submission in each beat or two is enough.
"""

import threading
import time

from lead_lib import Lab, brief, gyre_job, judge, must_do, need, say


def drain_beside(lab, path, count, pause, fault):
    stop, exits = threading.Event(), []

    def sweep():
        while not stop.wait(pause):
            exits.append(lab.call("submit", path).returncode)

    users = [threading.Thread(target=sweep, daemon=True) for _ in range(count)]
    for user in users:
        user.start()
    time.sleep(1.5)
    if not fault:
        stop.set()
    drained = lab.call("drain", lab.address(3), "--timeout", 30)
    stop.set()
    for user in users:
        user.join()
    say(f"{count} users, {exits.count(0)} jobs; drain:", brief(drained))
    need(exits.count(0), "no job was taken")
    if drained.returncode != 0:
        again = must_do(lab.call("drain", lab.address(3), "--timeout", 60))
        return f"drain did not end in 30 s beside {exits.count(0)} submissions, and took {again.took:.1f} s after them"
    must_do(lab.call("drain", "--undo", lab.address(3)))


def trial(folder, fault):
    lab = Lab(folder).start(range(5)).settle()
    lab.finish(gyre_job(folder, "old"))
    path = gyre_job(folder, count=100, end=0.1)
    return drain_beside(lab, path, 1, 0.22, fault) or drain_beside(lab, path, 8, 0, fault)


judge(trial)
