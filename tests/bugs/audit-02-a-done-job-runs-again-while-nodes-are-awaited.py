"""After a move, a done job is called running and is read in part, though the cluster knows that nodes are still to come.

Nodes 2 and 3 go down while a job runs, and nodes 0 and 1 finish it. The cluster is moved without --data, and nodes 0 and 1
are over a minute late. `status` warns of that, but calls the job `running`, and `read` exits 0 with prefixes.
In the control all four come, and the job is done and whole.

Promises: P30 and P197 (`read` succeeds with prefixes only if it knows that the job is not done), P29, P46, P146.
Cause: Desk::try_to_answer (src/control/coordinator/desk.cpp) heeds Outlook::awaited only for a job that it does not know.
One that Deeds::restore took from an open deed is vouched for, though any of the awaited nodes may have its end.
"""

from lead_lib import Lab, await_first_leg, brief, gated_job, judge, must_do, need, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(4)).settle()
    path, gate = gated_job(folder, count=400)
    job = lab.submit(path)
    await_first_leg(lab, job)
    need(until(lambda: lab.having(job, "job") == [0, 1, 2, 3], 20), "some node lacks the deed")
    lab.kill([2, 3])
    gate.touch()
    must_do(lab.call("wait", job, "--timeout", 60))
    whole = must_do(lab.call("read", job)).stdout
    need(until(lambda: lab.state(job) == "done", 10), "the job is not done")
    lab.kill()
    gate.unlink()  # or it would be traced again at once
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3] if fault else range(4)).settle()
    lab.knows(job, 90)
    read = lab.call("read", job)
    say(lab.state(job), lab.status().get("warnings"))
    say("read:", len(read.stdout.splitlines()), "of", len(whole.splitlines()), "lines,", brief(read))
    if read.returncode == 0 and read.stdout != whole:
        return "read exited 0 with prefixes of a done job, while the cluster awaited the nodes that had noted its end"
    return None if fault or read.stdout == whole else "the job cannot be read"


judge(trial)
