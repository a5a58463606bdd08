"""Nodes that restart while their files are out of sight are called safe to stop, though those are a done job's only copies.

Nodes 1 and 2 hold a done job whose wind is gone. Their chunk files are out of sight, as P145 allows, and the two restart and are
drained. `drain` exits 0. The files are back, the machines are destroyed, and the job is lost. In the control they do not restart:
`drain` waits until the files are back and copied.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145.
Cause: Shelf::vanished_ (src/store/shelf_doubts.cpp) is only in memory, so Shelf::has_unread_files is false after a restart,
and Departures::hindrance (src/control/coordinator/departures.cpp) then overlooks job.legs_missing().
"""

import signal

from lead_lib import Lab, brief, file_job, judge, must_do, need, say, send, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.finish(file_job(folder))
    (folder / "wind.nc").unlink()
    moves = [(file, folder / f"{node}-{file.name}") for node in (1, 2) for file in lab.files(node, job, "chunks")]
    for here, away in moves:
        here.rename(away)
    need(until(lambda: lab.status(job).get("chunks_missing"), 30), "the files were not missed")
    send([lab.running[0].pid], signal.SIGCONT)
    if fault:
        lab.kill([1, 2])
        lab.start([1, 2])
    lab.start([3]).settle()
    drained = lab.call("drain", lab.address(1), lab.address(2), "--timeout", 20)
    say("drain:", drained.stdout.splitlines(), brief(drained))
    for here, away in moves:
        away.rename(here)
    if drained.returncode != 0:
        must_do(lab.call("drain", lab.address(1), lab.address(2), "--timeout", 40))
    lab.kill([1, 2], wipe=True)
    if missing := until(lambda: lab.status(job).get("chunks_missing"), 8):
        return f"drain exited 0, the nodes were destroyed, and {missing} chunks of a done job have no copy"


judge(trial)
