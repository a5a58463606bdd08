"""A job that ended just as etcd went away is `done`, with `share_stepped` at 0.99 for good.

The nodes are cut from etcd as a job takes its last steps, and are then stopped and moved. In the control they are not cut.

Promises: P214, and docs/status.md: `share_stepped` "stops at 0.99 until the job ends, and then equals `share_done`".
Cause: Deeds::spread_ending (src/control/coordinator/deeds.cpp) puts the forecast in the deed. JobBook::end (job_book.cpp) clears it
in etcd's record, but JobBook::restore does not.
"""

import tomllib

from lead_lib import Lab, await_first_leg, gated_job, judge, must, need, time, until


def trial(folder, fault):
    lab = Lab(folder).start(range(3)).settle()
    path, gate = gated_job(folder)
    job = lab.submit(path)
    await_first_leg(lab, job)
    ports = ", ".join(member["client"].rpartition(":")[2] for member in tomllib.loads(lab.file.read_text())["etcd"])
    must("nft 'add table ip t; add chain ip t i { type filter hook input priority 0; }'")
    if fault:
        must(f"nft 'add rule ip t i tcp dport {{ {ports} }} reject with tcp reset'")
    gate.touch()
    time.sleep(2.5)
    need(not fault or not any(f"{job} is done" in lab.log(node) for node in range(3)), "etcd has the end")
    lab.kill()
    must("nft delete table ip t")
    lab.move_to([0, 1, 2])
    need(until(lambda: lab.state(job) == "done", 40), "the job is not done")
    if not until(lambda: lab.status(job)["share_stepped"] == 1, 10):
        return f"the job is done, and share_stepped is {lab.status(job)['share_stepped']}"


judge(trial)
