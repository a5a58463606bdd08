# record-06: a slow disk's only copies are hardly copied

- Class: hang or crash
- State: open
- Test: `tests/bugs/record-06-a-slow-disks-only-copies-are-never-copied.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** The last copies of a done job, on a disk whose reads are slow but sound, are hardly ever copied. The same stalls a `drain` of such nodes.

Promises: P32 and P12 (lost copies are made again), P19, P226.

One of two holders dies. Each read of the other takes 0.4 s, as on a failing disk, so its 144 chunks could be copied in a minute.
After the first few, the copying stands still, while the disk answers reads flat out. The wind is gone, so nothing can be traced again.

**Cause.** `Repairer::advance` (src/store/repairer.cpp) starts 32 copies at once, whose reads queue on one thread. After 3 s `Courier::tick`
(src/store/courier.cpp) blames the target's disk and gives them all up, but their reads stay queued, and `Courier::put` throws away what they
bring. Each new order queues more, so the queue grows without bound and the reads come ever later.

**Fix.** None yet. The plan is to bound the reads and orders that wait for one disk.
