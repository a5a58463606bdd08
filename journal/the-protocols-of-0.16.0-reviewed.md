# Starvation, churn, backlogs and passed wind: an independent review

It tried to break [starved machines](starved-machines.md), [the rules for churn](the-cliff-under-churn.md), [the backlog of inventories](the-backlog-of-inventories.md), [the reuse of wind](wind-earns-its-room.md) and [the lighter loop](a-lighter-loop.md).

## Found, and fixed

| Fault | Cause | Now | Test |
|---|---|---|---|
| **After a change of coordinator, `read` of a cancelled job printed no rows, and succeeded.** On three real nodes with 8,000 shards that happened after both of two kills. By the code, an export of survivors would also have given up on safe chunks after a minute. | The successor said where chunks lie from the part of the backlogs that it had heard, and confirmed that. | Such an answer is not confirmed, so the client asks the nodes too. It merges their word shard by shard, where it had ignored any node that the coordinator named. | `Reading.AStoredJobIsFoundWholeWhileASuccessorHearsOfIt` |
| **Stored results were called lost, and traced again,** if a backlog lasted over a minute. | A backlog was awaited without limit only from a node that had checked its disk. After a restart none has. | Any backlog is awaited. | `InventoryFeed.NothingIsCalledLostWhileNodesThatCheckTheirDisksHaveBacklogs`, which forges the reports |
| **`verify` waited five minutes** for a node that kept restarting (seed 6000846000391). The code is older than this release. | It began in the 0.6 s in which that node's copies were needed, and a holder that says it is busy was awaited. | It waits a minute, as for a disk that hangs, and names the node. | `Restless.VerifyNamesARestartingNodeIfItsCopiesAreNeeded` |

The first fix makes stored jobs readable during a backlog, but slowly: 2.5 s for the first 512 shards' places and 0.8 s for each further 512, with a question to every node. A done job pays that only while the coordinator lacks one of its chunks.
The third also gives up after a minute on a holder that is still checking its disk and whose connection was reset three times, since those look the same.

## Seeds

**The seeds as they are reach little of the new code.** Their backlogs fit one round, their wind is under every threshold, and they report no processor time, so no node is ever starved. So half were run on scratch builds.

| Build | Seeds, of all nine families | Failed |
|---|---|---|
| As shipped, before and between the fixes | 8,083 | 1, above |
| With all three fixes; only faults that recur | 1,200 | 0 |
| A backlog of one shard a round; the fewest open legs after a loss; passed bricks and slabs dropped, and the lead applied, from the first byte; letters shared from 16 bytes | 2,425 | 0 |
| That, with processor times, ten times as many jobs on files, and a quarter or three quarters of the nodes called starved, drawn anew every 2.5 s | 5,658 | 0 |

No seed could have found the first fault: a prefix that is too short is still true, and the judge asks no more of a cancelled job.

## What held

- If two starved nodes are all that is left, they step in every second, and finish. That is now a story.
- Twelve real nodes traced 300,000 parcels on files 13 times, in one pool or three, while nodes were killed, paused and throttled. Each digest was the healthy run's. With 32 MiB for wind, no node's own process passed 80 MB.
- A file that crashes its readers left enough of twelve nodes for another job, 14 times of 14.
- Reading found no way for a drain, a deletion or "done" to rest on a backlog, for a theft to be stolen back, or for pools that join during a roll call to cost more than time.

## Not reached

- The real nodes were called slow only for lateness, never for starvation, even when two shared a core with three busy loops. The machine's load was about 100 on 32 cores.
- Nothing here had thousands of nodes, or real gateways. The cost of asking every node during a backlog was not measured at that size.
- A node that keeps restarting is not awaited, with or without a backlog. Nor does a node that is checking its disk tell a reader what it holds, so a cancelled job can still read short just after a restart of all its holders. Both were real, and are [fixed](reading-a-stopped-job.md).
