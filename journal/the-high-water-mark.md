# A high-water mark of what was stored

**The problem.** A cancelled or failed job never grows, so what a reader gets of it passes for all of it, and `drain` lets go of whatever it does not miss.
Up to 0.16.0, "is this all that was stored?" had five answers: the share in sight at `cancel`, the most that this coordinator had seen, a count of silent nodes, a count of restarting ones, and a list of disks with "all legs" for unknown.
Independent tests got short reads with no warning (noted-01, watch-02, last-legs), a drain that lost confirmed prefixes (noted-12), a drain that never ended (noted-14), and warnings on whole reads.

## What we chose

`HighWaterMark` has the legs that every shard has had twice, and for each of at most 256 bands of shards the sum of their longest prefixes with two copies. `legs_missing` compares what is in sight with it.
The coordinator calls that for `drain` and health, and the client for every read, scan and export, with or without a coordinator.

- **It is written ahead.** `stored_until` is never shown beyond the mark in etcd. [The last round](ends-without-guesses.md) refused a mark because "it always lags". It is the figure shown that now lags instead, by about 0.2 s and a write.
- **It has its own key.** One transaction, at most five times a second, carries the marks of up to 32 jobs. The catalog adds to a band when a shard changes, so no pulse walks the shards. A mark of 175,001 shards is under 2 KiB.
- **A stopped job's mark is in its record,** and so in its deeds, and in the bulletin, which is posted again when late chunks raise it. A running job's is not sent to the nodes.
- **Earlier records are read as marks.** Their `stored_until`, `legs_confirmed` and `share_done` give the least legs and a total. The bands are added when a coordinator has counted.

## Options

They were weighed by reading. Only the chosen one was built.

| Option | Why not |
|---|---|
| Only the least shard's legs | An ensemble whose members take turns has a `stored_until` of zero while whole members are stored. It misses last-legs too. |
| Only a total | One shard's late chunks make up for another's lost ones, as [happened before](reading-a-stopped-job.md#under-a-new-coordinator). |
| A count for each shard | 175 KB or more for each write, and too much for the bulletin, without which no reader could compare when there is no coordinator. Up to 256 shards the bands are just that. |
| In the job's record | While a record is written, `cancel` and done wait, and its status is in doubt. Deeds rely on a record not changing after the end. |
| Counting legs with one copy, as 0.16.0 did | One lost node and a `cancel` then leave a cluster unhealthy for good, over legs that nobody was promised. |

## The mark on the nodes' disks

Every `move` loses etcd, and [the mark with it](bugs/bug-tidemark-03-a-move-forgets-the-high-water-mark.md). So `MarkCopies` sends the mark's legs to three nodes, one more than a leg's holders. Each appends a page with that number alone to the job's deed.
Deeds are already reported to every coordinator, reread, carried by `move` and erased by `delete`, so no new file or message was needed. After two seconds two disks will do.

| Option | Why not |
|---|---|
| Count no disk of a job whose mark was lost | It holds up every drain after a `move` and a `cancel`. |
| Append the whole record, with the bands | Some KiB for each rise would fill a deed's 64 MiB within hours. The legs are all that `stored_until` confirms. |
| Write the disks and etcd side by side | It saves a pulse, but a new coordinator could show nothing until the disks had confirmed again. |
| Every node notes what the pulse says | A sync on every disk for each leg, and no confirmation. |

## What went, and what stays

Gone are `most_legs_stored`, `is_first_coordinator`, `legs_kept`, `unrecorded_share`, `may_have_gone_back`, the client's count of silent nodes, and the wait for any two restarting nodes.
The list of uncounted disks stays only for jobs whose mark may be too low: an earlier version began them, or etcd has lost or damaged the mark.

- Legs beyond `stored_until` that were stored in a coordinator's last 0.2 s, or that no coordinator heard of, are not marked.
- With over 256 shards, such unmarked legs can make up for lost ones beyond `stored_until` in the same band.
- If all of etcd is lost, a stopped job's mark goes back to that of its end, and a running job's to its confirmed legs and what the disks then hold.
- The mark does not say who held a leg, so it does not settle custody-03.
- It goes back with etcd, so it does not settle durable-69: the two histories there still have the same bytes.
