# A failed sync, and then a restart

**The problem.** Simulated seed 1000000000347 and five fresh ones counted a deed that was not durable, or seem to have. Its sync had failed, the process was killed, and the next one read it from the cache.

**What a node does.** It syncs each deed that it finds, calls `Disk::uncache`, and only then reads it. `src/platform/disk.hpp` promises that this read comes from the device. The simulated disk did nothing in `uncache`, and so broke that contract.

**The choice.** Simulated clusters now heed `uncache`. The store's unit tests keep a disk that does not. The product is unchanged.

**What that leaves out.** An independent check found this slightly more lenient: no simulated cluster now has a kernel that keeps the pages of a failed write in spite of `POSIX_FADV_DONTNEED`.
On such a kernel, after a failed sync and a restart before the deed is written again, one copy of it would count that a power loss could take. Chunks do not rely on this, since they have sync marks.

**Options that were not built.** Marks for deeds too would change their format. Writing every deed again at each start would make their files grow without end on a node that keeps restarting.
