"""Row durable-69. A done job is `running` again, and `read` gives prefixes with exit 0, though nodes that saw it end never stopped.

The three machines of etcd go back to a snapshot, while the other nodes that hold the job are away. The record calls this impossible to
mend, since no sign of the end is left. Here some nodes ran throughout, were told that the job was done, and saw etcd go back. They drop
what they knew. In the control one node that holds the job stays too. A read that is whole, or fails, passes.

Promises: P29 (a read of a job that has been done is whole, or fails), P30, P46, P146, P144 (an etcd that goes back in time).
Cause: only Deeds::keepers (src/control/coordinator/deeds.cpp) write a job's end down, while every node notes a deletion. The others have
it only in their Bulletin (src/control/bulletin.cpp), where Bulletin::apply lets any later state replace `done`.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Lab(folder).start(range(9)).settle()
    path, gate = gated_job(folder)
    for _ in range(8):
        job = lab.submit(path)
        await_first_leg(lab, job)
        if max(lab.having(job, "job")) > 2:
            break
        lab.call("delete", job)
    machines = [pid for node in range(3) for pid in lab.pids(node)]
    send(machines, signal.SIGSTOP)
    for node in range(3):
        must(f"cp -a --sparse=always {lab.data(node)} {folder}/snapshot{node}")
    send(machines, signal.SIGCONT)
    gate.touch()
    must_do(lab.call("wait", job, "--timeout", 60))
    whole = must_do(lab.call("read", job)).stdout
    time.sleep(8)
    gate.unlink()
    holders = [node for node in lab.having(job, "job") if node > 2][:5]
    lab.kill([0, 1, 2, *(holders if fault else holders[1:])])
    witnesses = list(lab.running)
    for node in range(3):
        shutil.rmtree(lab.data(node))
        (folder / f"snapshot{node}").rename(lab.data(node))
    lab.start(range(3))
    need(until(lambda: lab.call("submit", gyre_job(folder)).returncode == 0, 90, 1), "etcd did not come back")
    lab.settle()
    time.sleep(5)
    state, read = lab.state(job), lab.call("read", job, timeout=10)
    say("never stopped:", witnesses, "state:", state, "read:", brief(read))
    if read.returncode == 0 and read.stdout != whole:
        return (
            f"the done job is {state}, and read exits 0 with {len(read.stdout.splitlines())} of {len(whole.splitlines())} lines, "
            f"though {len(witnesses)} nodes that saw it end are still running"
        )


judge(trial)
