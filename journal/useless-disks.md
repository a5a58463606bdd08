# No job waits for a useless disk that it can do without

**The problem.** An independent review froze disks under living nodes. Jobs waited for [a zone with no working disk](bugs/bug-promises-22-a-zone-of-useless-disks.md), and for [a disk cache](bugs/bug-promises-23-a-hung-disk-cache.md).

## Which zones count

| Options | |
|---|---|
| Take such a zone for dead | With two zones, of which one is full, jobs would be done in one zone while two are alive. A small zone fills first, so that would be common. Not built. |
| The coordinator alone knows of it | Clients count copies by the view when there is no coordinator, and a new coordinator would begin by calling the job `repairing`. Not built. |
| **Chosen:** a mark in the view, which excuses only the third zone or host | Whatever counted as one copy still does. Three copies still need three disks. |

A disk is marked once it has been faulty for 3 s, so that one failed sync moves no copies. The mark goes after 5 s without a fault, since a disk at its quota passes its probe a second after each refusal.
The job is then `repairing` until it is in three zones again. If the quota still holds, the mark comes back, so such a job goes to and fro between `done` and `repairing`.
A disk that hangs is faulty only after a minute, so a job still waits that long for it.

The story of a hung zone failed at first. The simulated disk answered listings while its writes hung, and each answer reset the watch. A real listing waits behind the writes, and now does so on a frozen simulated disk.

## The cache

| Options | |
|---|---|
| Write behind, and probe outside the lock | Enough for a frozen file system, but not for a device that hangs reads too. Not built. |
| Ask the store whether the disk has hung | That takes a minute, and the readers that are caught stay caught. Not built. |
| **Chosen:** every call is made by another thread, and its caller may give up | A hand-over for each call, and one more copy of the bytes. |

The other thread reads and writes through a buffer of 256 KiB, and touches its caller's memory only under a lock by which the caller can revoke it. Each buffer counts as progress, so a long read is not taken for a hang.
After a call is given up, the cache is passed over until that call ends, and for 4 s more. An object that is distrusted meanwhile is noted apart, and erased before anything is served again.
