"""While nodes are awaited after a move, a done job whose wind has since been replaced is `failed`, and `read` exits 0 with its prefixes.

Nodes 2 and 3 go down while a job runs, and nodes 0 and 1 finish it. Its wind file is then replaced. After a move without --data, nodes 0
and 1 are over a minute late. The job is traced again, and fails on its wind. In the control the wind stays, and `read` exits 1.

Promises: P30 (`read` succeeds with prefixes only if it knows that the job is not done), P29, P46, and docs/moving.md: "Nor does it
serve the prefixes of a job from before the move, which they may have seen end."
Cause: Desk::try_to_answer (src/control/coordinator/desk.cpp) and Client::recorded_status (src/client/client.cpp) doubt a restored
record only while it is open, and the coordinator traces it meanwhile.
"""

import os

from lead_lib import Lab, brief, file_job, gated_job, judge, must_do, need, say, until

JOB = """[field]
files = ["wind.nc"]
[time]
runtime = "12h"
step = "10s"
record_every = "10min"
[particles]
count = 400
[physics]
source = "slow.cpp"
parameters = {{ gate = "{gate}" }}
[tuning]
leg_steps = 500
shard_size = 100
"""


def trial(folder, fault):
    lab = Lab(folder / "lab", etcd=(0,)).start(range(4)).settle()
    path, gate = gated_job(folder)
    file_job(folder)
    source = folder / "slow.cpp"
    source.write_text(source.read_text().replace("p.time < 0.25", "p.time < 1577836800 + 5000"))
    path.write_text(JOB.format(gate=gate))
    job = lab.submit(path)
    need(until(lambda: list(lab.folder.glob(f"data[23]/{job}*")), 30), "nothing was stored")
    need(until(lambda: lab.having(job, "job") == [0, 1, 2, 3], 20), "some node lacks the deed")
    need(until(lambda: len(lab.call("read", job).stdout.splitlines()) > 2000, 40), "the first leg was not stored")
    lab.kill([2, 3])
    gate.touch()
    must_do(lab.call("wait", job, "--timeout", 60))
    whole = must_do(lab.call("read", job)).stdout
    lab.kill()
    gate.unlink()  # or it would be traced again at once
    if fault:
        os.utime(folder / "wind.nc", (1e9, 1e9))
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3]).settle()
    need(lab.knows(job, 90), "the job was not restored")
    until(lambda: lab.state(job) == "failed", 20 if fault else 5)
    read = lab.call("read", job)
    say(lab.state(job), len(read.stdout.splitlines()), "of", len(whole.splitlines()), "lines,", brief(read))
    if read.returncode == 0 and read.stdout != whole:
        lab.start([0, 1])
        until(lambda: lab.state(job) == "done", 20)
        say("with the late nodes:", lab.state(job), "whole:", lab.call("read", job).stdout == whole)
        return "read exited 0 with prefixes of a done job, while the nodes that had noted its end were awaited"


judge(trial)
