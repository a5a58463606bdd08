# Members share pools of nodes

**The problem.** One member ran over twice as fast as in 0.8.0, but eight unequal ones on 16 nodes only 1.2 times. Each member had two nodes of its own. Six ended after eight hours of 48, and then:

- their nodes idled until a cut moved the spans, which could take three seconds;
- each move made new owners read several snapshots again;
- tiles had been sized for two nodes, and were too few for eight;
- the long members' homes stayed on four nodes, and they make most of the records.

Members that take turns were worse off. The first ones began on only their part of the nodes, and each new one shifted all the others.

## The options

1. **Move sooner, and move homes too.** A home that moves loses its open legs, and its particles run on in vain. Not built.
2. **Foresee each member's cost.** Only the physics knows when a member will end.
3. **Let several members lie on the same nodes.** Work is then even whatever they do. Chosen.

A pool has at most 32 nodes and 8 members. A member with more nodes than that keeps its own, as at the target. So does one with fewer than two, since nearly nothing of it crosses a link.
Those still move if work becomes uneven, and then into pools, so that they move once. Their homes stay.

These are single runs of a ninth of the job: 4 members of 480 × 241 × 24, on 8 nodes that shared 4 busy cores. An idle node lends its core there, so they show the price, and hide the gain in time.

| | Read, GB | Between nodes, GB | Processor seconds | Cuts |
|---|---|---|---|---|
| Unequal, a span each | 3.19 | 3.18 | 31 | 5 |
| Unequal, owners in one pool | 2.71 | 3.69 | 32 | 4 |
| Equal, a span each | 2.85 | 2.63 | 27 | 4 |
| Equal, owners in one pool | 2.71 | 3.37 | 31 | 1 |

**So equal members with two nodes each send about three tenths more.** The price falls as members have more nodes.

## On the way

- Frames had marks for the oldest windows of three members. The others in a pool would have had no bound on their lead.
- With pools, a test of small caches read 1.09 times, since a hash gave some nodes far more chunks than others. Readers now take chunks in turn, and it passes unchanged.
- Half of a scaled job's time seemed to be `submit`. It was the stand-in archive, which worked out a snapshot whenever the read of a header reached the data.

## The disk cache

Readers follow the pools, which depend only on the numbers of nodes and of members at once. The nodes read nothing from the source in repeats of equal members, plain or compressed.
**But five repeats of the unequal job, on 8 nodes and 4 busy cores, read 2 to 8% again,** beside the headers. Where a node is called slow, others read its tiles, and two of the three runs whose logs we kept had such nodes.
The third had none, and the same seeds, and read 1.7%. We have not found why; a second reader may have been asked.
`submit` reads every file's header, and no cache holds those. A repeat of four days of `slice` read 1.2% with the same seeds, all of it in `submit`.
With new seeds it read 3.8%, probably because they reach other wind at the plumes' edges.

**Adding a node still deals nearly all readers anew.** We modelled turns in which each new node takes every *n*th item of each old one, so that nothing else moves.
Over four turns a node, the busiest had 1.8 times its share on 16 nodes and 3.9 on 100, where a hash gives 2.0 and 2.5. So it was dropped.
A cure would keep the number of nodes for which a cache was filled, and hash a share of the tiles to later nodes.

## Finer rules, as of 0.11.0

A pool's members share its nodes both as owners and as homes. A member with fewer than two nodes keeps to itself. The spans move if one node has half as much work again as the mean.
