# record-07: a reader swamps slow disks, and fails

- Class: other promise
- State: open
- Test: `tests/bugs/record-07-a-reader-swamps-slow-disks-and-fails.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** A read of a done job fails if its holders' reads take 50 ms, as on a busy file server. The client blames the network.

Promises: P19 (a node may be ten times slower), P31 and P133 (results can be read), P166 (a reader asks for nothing twice).

The job has one shard of 667 legs, which one disk could read in 34 s. `read` exits 1 after about 90: "cannot be had from here, nor through
other nodes; mend the network". The cluster is healthy, and has no other work.

**Cause.** `Server::serve` (src/store/server.cpp) makes up to 512 reads for one reply, and says nothing meanwhile. `Reader::advance`
(src/client/reader.cpp) repeats the request every 2 s, and the holder queues every repetition, up to 8 MiB. The request for the remaining legs
waits behind those for longer than `no_progress_ticks_max`.

**Fix.** None yet. The plan is to bound the reads and orders that wait for one disk.
