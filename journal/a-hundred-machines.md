# What a hundred machines wait for

**The problem.** On 102 machines of 8 cores, `member` took 26 s and its even day 13.2 s, while threads stepped for 36% and 18% of the time.
The same load on 13 machines took 19.3 and 6.4 s. One machine does not show this, since it lends idle nodes' cores to busy ones.

Each cluster below was started for one question. The first four ran builds that logged, a few times a second, why each node's threads were idle.
**The noise is large.** One build took 22.6, 16.6 and about 13 s for the same even day. The hosts are shared: some machines wait for their processors twice as long as they use them,
and a cluster's first job pays for fresh memory. A difference of a tenth in one run means little. Few of the trials checked their answers; the last cluster checked all.

## 1. What do idle threads wait for?

For one event loop. Cores were idle half of the time, and the mean loop was 53% busy. But in nearly every second the loop of some slow machine was full.
The others waited for its wind, or at the bound on their lead. A local profile put half of the loop in the bookkeeping of wind, at 65 parts for each brick, and a fifth in surveys. Most of that was cache misses in trees and lists.

## 2. With less on the loop, which tiles, lead, requests and allocator are best?

| Change | Measured on | Before | After |
|---|---|---|---|
| The bricks of a row are fetched as one; flat tables in the scheduler | Two local nodes: parts; the loop's wall seconds | 605,000; 8.3 | 157,000; 7.1 |
| Those, surveys only after a change, and flat tables in the caches | The even day: a mean loop's seconds | 6.6 | 5.6 |
| 4 reads at once of a near server, for 128 | Two local nodes: processor seconds | 89 | 69 |
| 8 reads, at a lower priority | The even day | 16.1 | 16.0 |
| A window of reads by the quickest request, which was kept | 32 local nodes: processor seconds; GB sent | 94; 7.0 | 94; 5.9 |
| Tiles of 32×12 for 16×12 | The even day: millions of hops; seconds | 189; 16.0 | 117; 15.1 |
| On those, a lead of 3 for 6; of 12 | The even day | 15.1 | 9.6; 12.6 |
| A lead of 12, reading three ahead | `member` | 30.6 | 32.7 |
| A byte priced at 10 ns for 4, with larger requests | `member`: seconds; foreign bricks kept by a node | 30.6; 636 | 26.1; 199 |
| jemalloc, preloaded | `member` | 30.6 | 28.6 |

We kept a price of 8 ns, and a lead of 3 only where a node holds over 256 MiB of wind.

## 3. Should nodes be weighed by what they can spare, halos be spread, or threads be pinned?

This build also had [packed results](fewer-bytes-and-letters.md) and [a faster step](fewer-instructions-a-step.md). Seconds, in two rounds:

| | `member --hours 60` | The even day, on tiles of 32×12 |
|---|---|---|
| A lead of 3, nodes weighed by availability | 11.4, 10.7 | 9.2, 7.1 |
| Not weighed | 11.6, 12.1 | |
| A lead of 6 | 8.8, 9.4 | |
| Each worker woken on its thread's core, and thinner slabs | 9.9, 9.9 | |
| Threads pinned as well | 11.6, 9.0 | 8.3, 7.2 |
| Rows not shuffled among owners | | 7.6, 7.3 |
| Rarer cuts, reading three ahead | | 8.6, 8.4 |
| Tiles of 16×12 | | 10.0, 7.7 |

## 4. What do a pause and thirty days cost, and do larger tiles suit a plume?

| Seconds | `member` | The even day, on tiles of 32×12 |
|---|---|---|
| With fewer legs, the last of them half as long | 19.8 | 8.6 |
| Each worker woken on its thread's core, which was kept | 17.7 | 7.1 |
| Tiles of 32×12 | 20.8 | |
| A lead of 6 for heavy wind too | | 9.7 |
| A machine paused for 30 s | 21.7 | |
| Thirty days, on tiles of 32×12 | 122 | |

On one machine the woken worker took `slice` from 6.9 to 6.2 s, and two other cases 3 to 4% lower. Fewer legs were not timed alone. They store 5% less of `member`, and 7% more of the even day, which has three for two.
We kept the small tiles, though the even day prefers large ones. With those a plume's busiest reader has three times the mean, and all jobs must agree on tiles for the disk cache.

## 5. What are the figures of 3f83ca9, beside 0.8.0?

`member` took 31.0, 23.2 and 21.9 s, for 0.8.0's 180, and 27 s with a pause or a power loss. The even day took 11.0, 8.7 and 13.0, for 46.9, and thirty days 132. These are worse than those of the fourth cluster, which had other machines and wrote to disks of 1.5 GB/s.
These disks wrote 180 to 360 MB/s. On the fast disks of the same machines, after thirty days had warmed them, `member` took 17.9 s.
Five healthy machines were called slow in the first job, none in the next seven, and two in the thirty days.

| `member`, a mean node, from the fourth cluster | Used in 17.7 s | It would allow |
|---|---|---|
| Processor | 74 s, of which 26 in the system and its tunnels | 9.3 s |
| Link | 2.6 GB sent | 9 s at 290 MB/s; 20 s at the slowest machines' 130 |
| Disk | 2.2 GB | 1.5 s; 7.4 s on the slower disks |

## Wrong guesses

- The job's tail ran at a flat 80 MB/s a node, which we took for a limit on one connection. Copies already went to three partners, and spreading halos over more connections gained nothing. The slow disks explain most of it.
- The first measure of availability left idle time out. A node with little work then seemed slow and got still less: shares ran from 0.16 to 5 threads.
- Huge pages for slabs cost a tenth more processor time, probably since a virtual machine's fresh huge pages are never backed by its host.
- We expected an allocator to matter most on many small nodes. On 32 of them jemalloc and larger thread caches gained nothing.

## Leads

[The next entry](who-holds-the-others-back.md) follows the first three.

- **Faults.** After a pause, stepping stayed at about half its rate for the last ten seconds, with threads held by the lead. Probably each wave of particles that is released again holds the crowd back. A few stragglers should not.
  Losing a zone took `member` from 17.9 to 31.4 s, with only 2% of its steps repeated.
- **Threads still idle for a third of the time,** mostly at the lead. The slowest machines keep their homes and their reading, which fill their loops even when they step little.
- A cut of the even day stalls it for about a second, while takers fetch four snapshots from owners that are already behind. Wind could be sent ahead of a cut.
- **The heap.** jemalloc took the unequal job from 13.1 to 10.5 s, and two other local cases 2 to 6% lower. Four of glibc's heaps for one took it from 13.5 to 11.9. Their memory was not measured.
- `member` reads 86.4 GB, for a limit of 85. Slabs of two levels for four saved only 1 to 3%. Reading ahead for a lone particle, and the halo's rows, remain.
- A request of 60 kB costs about 0.2 ms, and fresh memory 0.7 ns a byte. Together they are a quarter to a third of a sparse job.
- On 102 local nodes `eighth` ends with two seconds of writing, since its legs close late.
