# tidemark-03: `move` forgets an unfinished job's high-water mark

- Class: lost data
- State: open
- Test: `tests/bugs/tidemark-03-a-move-forgets-the-high-water-mark.py`
- Found by: an independent test

**How it showed.** This is noted-12 with a `move` during the stop of all nodes. Two nodes started on old copies of their folders, and the job was cancelled. It read short of its earlier `stored_until` with no warning, and `drain` called both safe to stop (P28, P44, P173, P428). Without the `move` the read warned, and the drain waited. 0.16.0 fails with or without it.

**Cause.** From reading: an unfinished job's mark is only in etcd, and `move` begins with an empty one. The mark is then in doubt, but `uncounted_disks` takes an old copy for the disk itself. [The design](../the-high-water-mark.md) foresaw this for a lost etcd, but every `move`, such as that which the Slurm script runs to resume, is that case.

**Why it is open.** Three fixes were weighed by reading, and none was built. An old copy has its disk's id and list, so nothing on it shows that it is old. To count no disk of such a job would hold up every drain after a `move` and a `cancel`. `move` cannot read the mark, since etcd is stopped or lost. What is left to try is to keep a running job's mark on the nodes' disks too, and to show `stored_until` only once it is there.
