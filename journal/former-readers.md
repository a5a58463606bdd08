# Wind is read once, though its reader changes

**The problem.** Forty members on 80 nodes read 2.3 times their field in 0.13.0, and 2.15 in 0.15.0. Bytes here are counted by the store, with `submit`'s. The machine is that of [the entry on requests](what-a-store-charges.md).

## Where the bytes went

A log of the store's ranges showed two causes. The files have 357 kB, and four nodes read 64 KiB of each for a header of under 3. And the rest came in bursts, which we put down to cuts that moved members: the new readers read all that the old ones had read ahead.

| 240 × 31 × 4, 96 hours, 1.40 GB | Read, GB | Times |
|---|---|---|
| 0.15.0 | 3.01 | 2.15 |
| A short header takes 4 KiB in any layout | 1.89 | 1.35 |
| And former readers are asked first | 1.52, 1.49 | 1.09, 1.06 |

Tiles move too, when a cut relieves an owner or a node is called slow. On crowded cores that made an even job of 16 nodes read 3.56 GB for 1.93. It now reads 2.17.

| | Verdict |
|---|---|
| Nothing moves while the store is far | It gives up balance where steps are the work, and does nothing for slow nodes. |
| A move holds only from a later snapshot | All must agree on that snapshot, and a view has none. |
| **Ask the former readers for what they have, and then the present one** | Chosen. It needs no agreement, and a miss costs one round trip. |

A slow node is asked only if the store is far, and is given a second.
We first kept a dozen changes, and looked eight snapshots ahead. But stragglers are up to sixty behind, and a slow node makes four changes.

**A plume on crowded cores still reads 1.25 to 1.3 times,** for 1.73, with 16 to 22 verdicts of slowness in 30 s. No node read a slab twice itself, and most repeats came 2 to 8 s after the first read, for stragglers.
Our guess is that a former reader has dropped what its own askers had passed. We did not check that.

## Disk caches

| Even, 0.54 GB, without `submit`'s 0.01 | Read again | 2/N |
|---|---|---|
| 16 nodes: the same | 0 | |
| One is lost; replaced; added | 4%; 4%; 7% | 12.5% |
| The added one is lost; forgotten | 0; 0 | |
| 6 nodes: one is lost | 69%, and now 20% | 33% |

The last row was a cliff. The size of a tile follows the number of nodes, and so may the number of members at once. While any node has a cache, jobs are now planned for the dealt seats.

Some machine is always slow, and its heirs then read its tiles. So a repeat would miss twice: what the heirs read last time, and what they must read now.
While a node finds wind on its own disk, it asks the owner's or the heir's for what it lacks. That is only for URLs without checksums. A test shows it for a node that was away; its gain under wandering slowness was not measured.

## Not done: dealing tiles under a disk cache

A cache or a second job on the same files still keeps the fixed owners. One simulated seed of the even day, 4 members on 24 nodes:

| | Seconds | Wind sent by a node, MB: mean, most |
|---|---|---|
| No cache, so tiles are dealt | 11.9 | 138, 270 |
| A cache, which this job also fills | 12.7 | 203, 447 |
| A cache, and cuts move a tile's stepping but not its reading (2f50fd6e) | 13.8 | 195, 352 |

With 0.15.0 the first two were 10.2 and 13.4, so one seed says little about the gap. Readers cannot follow the cuts, since the next job could not tell whose disk has a tile.
What is left is to keep the first job's runs with the seats in etcd. A plume that came later would then lie on few owners.
