"""While nodes are awaited after a move, `read` gives prefixes of a done job and exits 0, if the coordinator pauses for some seconds.

Nodes 2 and 3 go down while a job runs, and nodes 0 and 1 finish it. After a move without --data, nodes 0 and 1 are over a minute
late. `read` exits 1, as audit-02 asks: that is the control. Then the coordinator's process is paused, and `read` is run again.

Promises: P30 (`read` succeeds with prefixes only if it knows that the job is not done), P29, and docs/moving.md.
Cause: Client::snapshot (src/client/client.cpp) reads the job's record from etcd if no coordinator answers for 2.5 s, and takes an
open one for proof. Only Desk::try_to_answer heeds JobRecord::restored and the nodes that are awaited.
"""

import signal
import time

from lead_lib import Lab, await_first_leg, brief, gated_job, must_do, need, run, say, send, until


def story(folder):
    lab = Lab(folder / "lab", etcd=(0,)).start(range(4)).settle()
    path, gate = gated_job(lab.folder, count=400)
    job = lab.submit(path)
    await_first_leg(lab, job)
    need(until(lambda: lab.having(job, "job") == [0, 1, 2, 3], 20), "some node lacks the deed")
    lab.kill([2, 3])
    gate.touch()
    must_do(lab.call("wait", job, "--timeout", 60))
    whole = must_do(lab.call("read", job)).stdout
    lab.kill()
    gate.unlink()  # or it would be traced again at once
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3]).settle()
    lab.knows(job, 90)

    def is_read_in_part(when):
        read = lab.call("read", job)
        say(when, len(read.stdout.splitlines()), "of", len(whole.splitlines()), "lines,", brief(read))
        return read.returncode == 0 and read.stdout != whole

    need(not is_read_in_part("control:"), "the control failed")
    for _ in range(4):
        time.sleep(3)
        coordinator = lab.settle().coordinator()
        need(coordinator is not None, "nobody leads")
        paused = [lab.running[coordinator].pid]  # a member of etcd goes on
        send(paused, signal.SIGSTOP)
        if is_read_in_part("paused:"):
            return "read exited 0 with prefixes of a done job, while the nodes that had noted its end were awaited"
        send(paused, signal.SIGCONT)


run(story)
