"""A passing read error on the nodes that are drained makes `drain` call them safe to stop, with a done job's chunks on no other node.

Promises: P173 and P226 (`drain` exits 0 only once the others hold enough copies), P145 (files that cannot be read for a while are kept).

Old machines are replaced: new nodes are started, and the old ones drained. Meanwhile their reads fail with EIO, as when a file server
stumbles. No byte is damaged. `drain` exits 0 within seconds, with no warning, and destroying the nodes loses the job.
With --one, a single node has the error, and one other has just died.

Cause: each copy that the drain orders reads a chunk, and a failed read takes it out of the inventory (`Shelf::drop`, src/store/shelf.cpp).
`Departures::hindrance` (src/control/coordinator/departures.cpp) and `Catalog::count_relying_on` look only at legs that have a holder.
So a leg with one copy holds the drain up, but one with none does not. `SeedFiles::relies_on_leavers` has the same form.
"""

import sys

from store_lib import Lab, brief, file_job, judge, need, say, until

OLD, NEW = [1, 2, 3, 4], [5, 6]


def trial(folder, fault):
    lab = Lab(folder, etcd=[0]).start([0, *OLD]).settle()
    job = lab.finish(file_job(folder), "tuning.shard_size=100")
    whole = lab.call("read", job).stdout
    (folder / "wind.nc").unlink()
    leaving, dead = ([1], [3]) if "--one" in sys.argv else (OLD, [])
    tracers = [lab.inject(node, "pread64", "error=EIO", lab.files(node, job, "chunks")) for node in leaving if fault]
    lab.kill(dead, wipe=True)
    lab.start(NEW).settle()

    def drain():
        result = lab.call("drain", *map(lab.address, leaving), "--timeout", 30)
        say("drain:", brief(result), result.stdout.splitlines()[:1])
        return result.returncode == 0

    if not drain():
        for tracer in tracers:
            tracer.terminate()
        need(drain(), "the drain does not end, though the error has passed")
    lab.kill(leaving)
    lab.settle()
    if until(lambda: lab.state(job) == "done", 15) and lab.call("read", job).stdout == whole:
        return None
    missing = need(lab.status(job).get("chunks_missing"), "the job is not done, but lacks no chunk")
    lab.start(leaving).settle()
    need(lab.call("read", job).stdout == whole, "the drained nodes did not have what is missing")
    return f"{missing} chunks of a done job were only on the nodes that were called safe to stop, and intact there"


judge(trial)
