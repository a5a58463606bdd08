"""After one disk dies under a living node, a done job stays on single copies for good, though three sound disks have room.

Zone a has three nodes, and zone b one, whose disk dies. No chunk is copied again in 45 s, nor later. One disk of zone a is then
lost, and takes part of the job, whose wind is gone. In the control the whole machine of zone b dies, which is the worse fault:
the copies are made again in zone a within seconds, and the job outlives the same loss.

Promises: P32 (lost copies are made again), P34 and P138 (a dead disk is passed over, and soon counts for nothing). P184 lets
`done` wait for the second zone, and the job may stay `repairing`. It does not ask that confirmed results stay on one disk meanwhile.

Cause: Ring (src/store/holders.cpp) counts a second zone or host whose disks are all useless, so Ring::next_holder finds no target.
Copies::mend (src/control/coordinator/copies.cpp) falls back on a disk in the same zone only after a first target in another.
"""

from lead_lib import Lab, brief, file_job, judge, need, reference, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([3])
    lab.in_order(range(3), "--zone", "a").in_order([3], "--zone", "b")
    path = file_job(folder)
    expected, job = reference(path), lab.finish(path)
    lab.kill([3]) if not fault else lab.disks[3].die()
    (folder / "wind.nc").unlink()
    size = lab.status(job)["stored_bytes"]
    copies = lambda: sum(map(lab.stored, range(3))) / size
    lab.call("verify", job)
    need(until(lambda: copies() >= 2 or lab.state(job) == "repairing", 20), "the loss was not noticed")
    until(lambda: copies() >= 2, 45, 1)
    say(f"zone a has {copies():.2f} copies;", lab.state(job), lab.status(job)["reason"])
    lab.kill([max((1, 2), key=lab.stored)], wipe=True)
    if missing := until(lambda: lab.status(job).get("chunks_missing"), 8):
        return f"45 s after the first disk, one more was lost, and {missing} chunks of a done job have no copy"
    read = lab.call("read", job)
    return None if read.stdout == expected else f"read: {brief(read)}"


judge(trial)
