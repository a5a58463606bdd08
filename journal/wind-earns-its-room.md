# Wind earns its room, crowds get short bricks, and stand-ins lost

**The problem.** A byte of wind took about 4.4 ns of processor time, and the aim was 1.5. On real machines threads waited for wind for a fifth to a quarter of the time.

Local figures are of `bench/member/run PROGRAM slice`, scaled to four cores of a machine with a load of 50 to 110. Bytes and memory repeat well. Processor seconds vary by a tenth or more.
*Even* is `--even --hours 48` with 400,000 parcels on 2 nodes. *Unequal* is 4 members of 150,000 for 48 hours, on 8 nodes of 1 GiB.

## Where the time goes

These are single profiles, sorted by hand, in ns for each byte read. They leave out sending and the event loop, which keeps its books for about 0.3 more.

| | Even: 0.15.0 | Now | Unequal: 0.15.0 | Now | The floor |
|---|---|---|---|---|---|
| Fresh pages, and giving them back | 1.1 | 0.6 | 1.9 | 1.0 | 0 in a long job |
| Requests: libcurl, its heap, `send` and `poll` | 0.55 | 0.55 | 1.4 | 1.4 | 0.15, pipelined |
| From the socket into the slab | 0.45 | 0.5 | 0.65 | 0.8 | 0.2 |
| Swapping, unpacking and checking | 0.2 | 0.15 | 0.2 | 0.2 | 0.05 |
| Weaving | 0.45 | 0.45 | 0.35 | 0.4 | 0.15 |
| **All** | **2.75** | **2.25** | **4.5** | **3.8** | |

**The aim is missed.** The unequal job's first profile had two threads a node, and its last ran beside a build.

## Fresh pages

A huge page cost 2.7 to 3.0 ns a byte here, since the host takes free ones back, and a small one 0.6 to 1.1. That is eight times a weave. The unequal job touched 7 GB to read 10.4, for three reasons.

| What was kept | What is kept now |
|---|---|
| Bricks, as far behind as any straggler had ever been, which was 3 or 4 snapshots. Each new brick evicted one of its own member, so every member kept its peak. | Above 64 MiB they go as soon as the frontier passes. Once the misses are twice a snapshot's bricks, that depth is kept. |
| Slabs, for a leg and two snapshots behind the slowest asker, in case particles are lost. An occasional asker counted for 2 s. | Above 128 MiB, one snapshot, and a sixteenth of what the member has read. Each byte that is read again earns four. So long jobs keep a leg as before. An asker counts until the others have gone two snapshots further. |
| All the slabs of members that had ended | The same sixteenth |

| Peak memory of all nodes, GB | Even | Unequal |
|---|---|---|
| 0.15.0 | 3.6 to 3.8 | 8.8 to 9.3 |
| Bricks and passed slabs | 1.8 to 2.0 | 6.8 to 6.9 |
| And askers that have moved on | Not run alone | 6.8 |
| And members that have ended, with others' changes of the same day | 2.1 to 2.2 | 5.2 to 6.5 |
| The third row, with a lead of one window and one of reading ahead. Not merged | | 5.2 |

Twice in turn, even took 47.2 and 38.4 processor seconds before, and 37.4 and 36.0 after. Unequal took 78.3 and 78.8, and then 67.4 and 72.3. A third run of it, profiled, took 82.7.
About 2% of bricks are fetched twice. With a node killed, the unequal job read 11.6 GB, for 12.3 before.
**The price:** a short job that loses a node, or is traced in several parts, may read passed snapshots once more, if a node's slabs exceed 128 MiB.

What is left is the lead. A node holds slabs and bricks from the oldest particle nearby to its own front, so a longer lead takes this gain back on nodes that run ahead.

## Short bricks

A node that takes part of a crowd fetches its bricks whole. Dense plumes on four nodes or more now get bricks of about 60 columns, for 120.

| Columns | 120 | 60 | 30 |
|---|---|---|---|
| Wind sent, MB: 24 hours of the plume on 12 local nodes | 463 | 277 to 320 | 222 |
| Processor seconds on 2 nodes, at the true density | 33.0, 31.4 | 32.5, 33.1 | |
| The same at a sixth of it, which is why sparse jobs keep long bricks | 39.4 | 43.0 | 44.9 |
| Simulated, a dense `slice` on 48 nodes: MB a node; seconds | 45, 40; 9.6, 9.5 | 36, 30; 9.8, 10.4 | |
| Simulated, `member` on 239, with 128 and 64 columns | 123; 15.8 | 114; 17.2 | |

**So it saves bytes, and has not been shown to save time.** On 102 real machines a node received 450 to 570 MB of wind, for 631, but with other changes too.
The simulator first said that short bricks sent two fifths *more*. It had shrunk them to two cells with three of halo, and now keeps four.

## Stand-ins: built, and taken out

On 102 machines, two owners whose hosts took up to half of their cores each sent about five times the mean node's wind. While they did, all threads waited for wind for a third of the time.
Unlike a [deputy](deputies.md), a stand-in reads the store itself. The owner of a hot tile refers every asker to a node that is drawn by tile and snapshot, so a slab is still read once and crosses one link.
It is commit a2060e89, with unit tests. It has not run on real machines, nor under the simulator's faults.

| Simulated, with long bricks | Seconds | Wind sent by the busiest, MB | Wind frames a second, mean |
|---|---|---|---|
| `member` on 239 nodes, two seeds | 16.1, 20.9 | 1,490, 1,605 | 146, 126 |
| Only slabs that nobody has asked for yet are referred | About 29; 21.8 | Not seen; 1,172 | Not seen; 251 |
| And in the hottest tiles all are | 21.9; over 23 | 564 | 301 |
| A dense `slice` on 48: without; with the first form | 9.9; 9.8 | 542; 192 | 74; 148 |

The first form failed since nodes with little work run far ahead, and have the owner read everything before the crowd comes. The second spreads the bytes, and is still slower. We did not find out why.
Each snapshot's request still passes through the owner's loop, which may be the cause. A referral that holds for many snapshots would test that.

## What was not built

| | Why |
|---|---|
| Cheaper requests within libcurl | A request of 90 kB takes 40 to 55 µs in a bare loop, with or without resetting the handle, cookies or looking for a proxy. Only a client of our own could pipeline, and it would need libcurl behind it for logins, redirects and signing. |
| Small pages for bricks | They are cheap only while the guest has fragments that the host still backs. On a fresh machine a long job would pay for both kinds. |
| Dropping a brick once its node has passed it, and weaving it again for stragglers | A brick gets about a dozen hops in each window, so it would be woven several times. By arithmetic that costs more than its pages. |
| Dropping a slab once its owner has woven all of it | About 4% of the unequal job, by arithmetic, and every cut would then read more from the store. |
| Sending no part twice | Parts that a node had asked for already were 13% of a plume's wind, and 7% of the unequal job's. Bricks that no step read were 11%. |
| Anything for compressed files | `bench/compressed` at an eighth of its size is as before: `grib-simple` took 23.3 and 25.3 processor seconds, for 0.13.0's 26.1 and 22.2, and `netcdf-levels` 26.0 and 27.5, for 30.4 and 30.6. The physics takes 9 of those, and inflating 4. GRIB's simple packing could be read by rows, and would then cross no link. |
