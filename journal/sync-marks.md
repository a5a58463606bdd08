# A chunk counts after a restart only if a mark says that it was synced

*The marks hold, but the price has changed: a restarted node now [serves from an index](serving-before-checking.md) while it rereads.*

**The problem.** After a failed `fsync`, Linux may keep the data readable and report the next `fsync` as a success. If the process
then restarts, the chunk passes every checksum, and a power loss still takes it. Counting it could make a job "done" on one real copy.

**Options.** The choice rests on reasoning and on the simulated disk, which behaves that way. It was not tried on a failing device.

| | |
|---|---|
| Sync each file at start, then trust what checks | This was the first plan. It covers a crash before the sync, but not a sync that failed. |
| Write down that the sync failed | That write goes to the same failing disk. |
| Sync twice: the data, then a commit record | Safe, but doubles the syncs of every chunk. |
| Distrust everything after the last commit record, which is not synced | A power loss at "done" would discard chunks that were promised. |
| **Chosen:** append a mark after each good sync, and do not sync it. At start, write again any intact chunk that has no mark behind it | 16 bytes for each sync. A lost mark costs one rewritten group. |

A file is abandoned at its first failure, so a mark never follows a failed sync.

**How we know.** `Recovery.AChunkWhoseSyncFailedCountsOnlyOnceWrittenAgain` tells the story. Trusting unmarked chunks, on purpose,
made the store's tests fail; so did dropping the sync, and saying "done" at one copy.

**A mistake.** At first an unmarked chunk was skipped for good if the disk would not take it at start. Now it is tried again.

**The price.** There is no index on disk, so a start reads everything, in the background and newest file first. At the target that is
[about 17 GB](the-target-as-simulated.md#load) for each job that a node holds, or 34 s. Its copies do not count until their file has been read.
