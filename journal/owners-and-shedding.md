# Tiles have owners, and crowds are shed

*Members now [share pools](members-share-pools.md), and [whole tiles can move](who-holds-the-others-back.md) between owners. The rest of the design holds.*

**The problem.** On its 102 machines a true member took 156 s for five uneven days, and 52 s for an even one. No node had any place's wind: a hash chose each slab's reader,
so every brick came from dozens of nodes. Cuts weighed steps alone. Slabs from URLs were 2 MiB, and readers changed with each cut, so `slice` read 39 to 44 GB of an 18 GB field.

This replaces, for files, [Blocks follow the work](blocks-follow-the-work.md) and the choice of readers in [Reading files once](reading-files-once.md).

## Recovery, which was designed first

An owner holds nothing that cannot be read again, and ownership is a function of the field and the view. So there is no hand-over and no protocol for it.

| Fault | What happens |
|---|---|
| An owner is lost or slow | Each node hashes its tiles over the rest as soon as its view says so. Readers and steppers use one function, so the heir does both. No other tile moves. |
| Nodes have different views or cuts | A node steps whatever it is sent, and serves whoever asks. Nothing goes round in circles. |
| An owner can read but not step | The cut lists it as passed over. |
| Its particles are gone | The one rule for lost work, unchanged. |
| A paused node holds the oldest particles | The bound on the lead goes by marks on frames, which expire in six batch delays. |

The simulator draws small tiles for its jobs on files. Of 300 seeds on meshes, 154 shed bricks, 49 moved a member to other owners, and 85 had a fault during a cut.

## The design

- A tile is whole rows, 16 by 6 cells or a multiple, with up to eight for each node. A lattice deals them: one node on for each row, and 0.38 of a turn for each layer.
- Bricks are about 128 by 16 by 6. Long ones cost no reading, and thin ones follow a plume's edge. Where seeds fill a wide box they are doubled in y and z.
- The old k-d tree remains, and divides only the shed bricks. A formula has no owners and sheds everything, so it is cut exactly as before.

## What each change gained

Local runs shared the machine with other work, so only their bytes and processor time mean much. All are single runs.

| Change | Case | Before | After |
|---|---|---|---|
| Owners, and requests of 64 KiB | `slice`, read | 39 to 44 GB | 4.4 GB |
| Sparse particles hop though the link lacks credit; a lead of six; a shorter survey | `slice --even --hours 30`, 2 nodes: sent | 5.9 GB | 3.1 GB |
| Bricks of 120×16×12, then 120×32×12, for 120×16×6 | The same: bytes copied into bricks | 6.4 GB | 5.4, 5.1 GB |
| | Parts | 536,000 | 445,000, 316,000 |

## Real machines

Where nodes share cores, an idle node's core is lent to a busy one, and loopback is nearly free. So one machine cannot tell whether cuts balance nodes that have their own cores and links.
Each cluster was started for one question. The machines have 8 cores, differ in speed by up to twice, and their links are tunnels that use those cores. The builds had counters added.

1. **Are 13 machines even?** Yes. `eighth` took 19.3 s, with 67 to 84 s of stepping on each, and its even day 6.4 s.
2. **And 102, where a plume covers fewer tiles than there are nodes?** No. `member` ran for 34.5 and 33.2 s after its submission, and the even day for 12.3.
3. **Is that the lead, too little stealing, or the price of wind?** None of them:

   | Seconds | `member` | Even day |
   |---|---|---|
   | A lead of 24 | 30.8 | 24.2 |
   | That, and stealing at any time, from three loads up | 33.3 | 16.3 |
   | That lead, wind at three times the price, and rarer cuts | 36.6 | 21.5 |

   The coordinator's log showed one node with fifteen times the planned work, and the whole job costed at four times the truth. A node that has stepped only stragglers
   finds steps very dear, and priced its next crowd so. Each cut then gave that crowd most of the cluster.
4. **Does one price for a member's steps mend it?** Mostly. It came together with leaving a crowd in place if the cut had not foreseen it, so their gains are not known apart.

   | Seconds | `member` | Even day |
   |---|---|---|
   | A lead of 6, which was kept | 26.0 | 13.2 |
   | A lead of 12 | 29.3 | 13.0 |
   | A lead of 6, and a machine loses power after 13 s | 29.5 | |

## Wrong guesses

- We expected the bookkeeping of parts to fill the loop, and planned to fetch whole strips. It took about a fifth. Walking the queues took 43%, so surveys now stop early.
- We expected a longer lead to ride out stalls. It let cuts see a skewed picture, and doubled the even day.
- The first router kept particles whenever a link lacked credit. Results fill those links, so it fetched 4,800 foreign bricks in a short job.
- We assumed that requests of neighbouring slabs would be joined. An independent review counted 21 times as many as 0.8.0's on an even job. Buckets therefore keep 2 MiB, and their readers are mostly hashed.

## Not built

The rival with one compact block for each owner; standing requests; halos only where the receiver lacks the neighbour. The model's order of these stands untested.

## Leads

[A later entry](a-hundred-machines.md) follows most of these up.

- `member` reads 87 to 88 GB, for a limit of 85. Thinner slabs at the plume's top and bottom would do it.
- Processor time alone would allow about 17 s for `member`, by the nodes' own counts. Results are about 260 of the 366 GB between nodes.
- The even day is bound by owners with many occupied tiles or slow processors. Its bricks are barely worth shedding, and reading cannot be shed. Finer tiles, or tiles dealt by speed, would help.
- Two to five healthy machines were called slow in most runs, mostly as a job began. Once that moved their homes, and repeated 0.3% of the steps.
- After a power loss, lost particles were found only 4 to 10 s later, since stragglers kept their steps occupied.
- The first cuts still price steps at the guess of 50 ns, and the median falls slowly.
- Members that ended at different times moved the spans again and again. They now [share pools](members-share-pools.md).
- Caches grow to their limit before they reuse dead wind. First touches take a tenth of a short job.
- Reports list 32,768 bricks in all, which is too few at 4,096 nodes. Each member needs its own survey there.

## Finer rules, as of 0.11.0

A crowd stays on its node while its steps cost three times as much as fetching its brick. A cut sheds the densest bricks of owners whose steps and wind together are above a level, and bisects them into blocks for the nodes below it.
