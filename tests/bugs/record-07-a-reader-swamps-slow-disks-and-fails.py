"""A read of a done job fails if its holders' reads take 50 ms, as on a busy file server. The client blames the network.

Promises: P19 (a node may be ten times slower), P31 and P133 (results can be read), P166 (a reader asks for nothing twice).

The job has one shard of 667 legs, which one disk could read in 34 s. `read` exits 1 after about 90: "cannot be had from here, nor through
other nodes; mend the network". The cluster is healthy, and has no other work.

Cause: `Server::serve` (src/store/server.cpp) makes up to 512 reads for one reply, and says nothing meanwhile. `Reader::advance`
(src/client/reader.cpp) repeats the request every 2 s, and the holder queues every repetition, up to 8 MiB. The request for the remaining legs
waits behind those for longer than `no_progress_ticks_max`.
"""

from store_lib import Lab, brief, gyre_job, judge, say


def trial(folder, fault):
    lab = Lab(folder, etcd=[0]).start([0, 1]).settle()
    job = lab.finish(gyre_job(folder, count=50, end=20.0), "tuning.shard_size=50", "tuning.leg_steps=3")
    whole = lab.call("read", job).stdout
    for node in (0, 1):
        lab.inject(node, "pread64", f"delay_enter={50 if fault else 1}ms", lab.files(node, job, "chunks"))
    read = lab.call("read", job, timeout=150)
    say("read:", brief(read), "healthy:", lab.healthy())
    return (
        None
        if read.returncode == 0 and read.stdout == whole
        else "a done job cannot be read from disks that answer every read in 50 ms"
    )


judge(trial)
