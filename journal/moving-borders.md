# A steady excess moves the borders of blocks

*Moving borders were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** We ran `marrowfield` on 64 nodes of 8 cloud machines, so that each member had 16 nodes and not 8. Half of the nodes stepped for
about 6.5 s, and half for 2.5 s. The particles avoid the poles. With 8 nodes every block reaches from the equator to a pole, which had hidden it.

A replica opens when an owner is two rounds behind. A node that always has 1.45 times its share is never more than 1.45 rounds behind.
So [replicas](replicas-by-backlog.md) answer crowds, and nothing answered a mild excess that lasts. A slower machine is the same case.

## The options

One run each on those machines, with 600,000 particles for each member.

| | Stepping, least and most, s | Hops for each particle | Field loaded, times |
|---|---|---|---|
| As before | 1.8, 7.5 | 14 | 2.00 |
| Replicas at a quarter of the price, while loads allow | 2.2, 7.5 | 30 | 2.53 |
| At a tenth | 2.0, 7.0 | 44 | 2.38 |
| **Borders move** | 3.7, 6.2 | 18 | 2.15 |

**We guessed wrongly** that cheaper replicas would do. They spent the loads and moved little work. That was a change of one constant, and was not committed.
Cutting by the seeds' density needs no messages, but is wrong as soon as a plume spreads. It was not built.

**Chosen.** Each node reports the time that it spends on the job. After each leg the coordinator compares the nodes of a team, and the pulse carries
a size for each node's block. Only an excess that two legs in a row agree on counts, and only 0.6 of it is corrected. The cuts keep their
axes, so few bricks change hands. Ownership is a hint, so nodes need not agree on when it changes, and a new coordinator simply begins again.

## What failed

**Resizing whatever the replicas did.** In `costly` the expensive region moves, and replicas do half of the work, so a node's time says little of its block.
The sizes wandered to their bounds. Two runs of three took 28 and 32 s, against 18.5 and 18.8, though other load on that
machine may have played a part. Now nodes also report their time as replicas. Above a quarter, sizes return towards even.
Replicas do 0-4% of the work in `marrowfield`, 1-13% in the gyre, 10-62% in the plume and 37-58% in `costly`; in the jet it grows from 6% to 59%.

**Correcting 0.9 of the excess**, from a lower threshold, evened the work little further, loaded the field 2.4-2.6 times, and took 11.9-18.0 s on the cloud machines.

## What it gains

One member on 32 nodes of one shared machine, with 800,000 particles, in turn: 7.6 and 7.8 s became 6.6 and 5.9 s.
With 1.2 million, six runs each while the load varied, the gain was less clear: 8.9-13.4 s with (median 10.3), and 9.7-12.7 s without (10.9).
Four members took 8.5-9.4 s with (8.9), and 7.9-10.6 s without (9.7). No pair was run on a quiet machine. Simulated on 256 nodes, the jet and the vortices took 6.9 s against 7.0.

**On the cloud machines it gained nothing that we could show.** Six runs without took 11.6-14.6 s, and seven with it 11.1-14.2 s. The tunnels between
the machines and the kernel took the cores that had seemed idle. And the job ends with its slowest team, which was on a slow host.
Teams do not help each other, unless one has lost a quarter of its nodes. [Moving their borders too](sharing-nodes.md) did not pay.
