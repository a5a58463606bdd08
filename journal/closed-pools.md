# A machine's trouble stays in its pool, and seats are permanent

**The problem.** On 240 rented machines of 2 cores, 40 members of 0.13.0 took 1.2 to 1.8 times as long as 4 members on 24, not counting `submit`. The healthy cluster was cut once a second, and each cut moved two fifths of all particles.
One paused machine lost particles in seven pools of eight. A rack of 24 held most of one pool, and cost 18 s. A review also found that a lost machine shifted every later seat, which gave a third of all tiles to nodes that had not cached them.

Nothing below was run on real machines, and only one row has the roll call. The machine that ran the rig had a load of 50 to 130 on 32 cores, and each simulated figure is one seed.

## Seeing it without machines

Simulated nodes had no processor time, so their availability was always 1. They now have it, and `--wander` lets hosts take a varying share. `bench/member/simulate` uses up to 30%.

| `slice --hours 72`, with the old placement | Seconds | Cuts; "since the nodes have changed" | Hops for each particle |
|---|---|---|---|
| 4 members on 24, measured | 24.7, 23.6 | 17, 14 | 7.2, 6.1 |
| Simulated | 18.5 | 28; 0 | 10.6, of which 9.3 by cuts |
| 40 on 240, measured | about 28 | 26, 22; 21, 12 | 10.7, 8.9 |
| Simulated | 22.0 | 22; 6 | 10.6, of which 9.5 by cuts |

So the times are 21 to 25% too short, and their ratio is right: 1.19 for 1.2. It shows the needless cuts, but only a third as many, and it cuts a small cluster twice too often. The even, unequal and one-member runs were not compared.

**It overdoes bursts.** A frame's bytes are charged to the cores when it is queued, so a hot owner can stand still for a second just after the first cut, and is called absent. Real machines did not do that.
We first blamed the new placement, when five of 240 went so. But on 96 nodes it struck the old placement in both of two seeds, and the new one in neither.
With `--starved 0.03`, which leaves some machines a quarter of their cores, nodes kept falling silent, and the job of 240 was stopped unfinished after 64 s. So that is off.

`bench/member/rig` holds real nodes to unequal shares of a core. It is harsher than rented machines: its weakest node has a twentieth of a core.

## What a pool is

| Option | |
|---|---|
| The old spans, closed | A span has parts of nodes, and may be one node. Eight members on eight nodes would lose all shedding and stealing. |
| Whole nodes in place of spans, joined when uneven | It deletes the spans. But small clusters would have to choose between that same loss and three tenths more bytes. Not built. |
| **Pools of about 32 whole nodes, with the old spans inside each** | Chosen. Up to 32 nodes nothing changes, and each pool's balancer is the old one. |

Seats are dealt zone by zone, and go to the pools in turn. That spreads a pool over the zones, and a new seat changes only one pool. It also takes a pool's nodes out of one group, so up to 128 of them now write to each other directly.
**Several pools of over 128 nodes still share gateways.** Second copies go to other pools too.

Cuts have one rising version for the job, and a particle carries that of its member's cut. With the job's version it would wait for news of other pools' cuts. A pulse has only the cuts that some living node lacks.

**Closed for good would lose unequal ensembles.** So a pool that needs half as long again as the mean, and 1.6 s more, for six surveys, takes in the lightest until it is within a fifth. So does one with no node left.
Pools are never split again, unless the coordinator changes. We rejected opening all pools at once, since near the end of any long job some pool is that far behind.
These thresholds are reasoned, and not tuned: no job at scale in the table below was long enough to join any. Unit tests, a fault test and 280 of 7,700 fresh seeds do. None failed, nor did 1,400 more with the roll call.

| Simulated: 20 members on 120 nodes, 48 hours | Before | After |
|---|---|---|
| The plume | 15.2 s | 15.3 s |
| Cuts that each particle meets; those for no cause | 13; 3 | 12; 0 |
| A rack of 12 is lost | 18.6 s | 16.6 s |
| Wind read then, over that without the loss | 1.28 | 1.05 |
| Shards that got new homes, for 300 lost | 313 | 302 |
| Steps repeated then | 6.1% | 8.1% |
| Unequal members | 13.6 s, with one false absence | 10.1 s |
| 40 members on 240, 72 hours | 22.0 s | 21.8 s, with five false absences |

**A healthy plume gains nothing here.** The needless cuts are gone, but each pool makes nearly as many for its own sake, and those still cause 87% of the hops. That is left to pulling, or to rarer cuts once hot wind has deputies.
We did not time the parts of this change apart.

**Starved machines are no longer passed over.** The list changed with every survey, and each change was a cut. We could have kept the list and not cut for it. But the test of a cut's gain then ignores the very nodes that it should relieve.
They now only get work by their availability. A review's one run on the rig took 36 s so, for 42. Real machines with a starved hot owner may say otherwise: the rule is in 8383743e.

## Homes and slowness

A home moved after it had been called slow for 2 s. But a node stays slow for 2 s after it was last late, so **where legs are short, any one spell moved all its shards.** They now go by the time from its first lateness to its last, and that must be 5 s.
The rig then still lost its weakest node three times for silence, each time soon after a spell. Such a node now gets three times the limit.

| Unequal ensemble: `rig PROGRAM 16 3`, 8 members of 150,000 on 480 × 241 × 24, 48 hours | Seconds | Steps repeated | Absences |
|---|---|---|---|
| 0.14.0 | 59, 37, 47 | 20, 6.4, 3.7% | 6, 3, 3 |
| With the first rule, and nobody passed over | 39 | 3.1% | 3 |
| With both | 27, 32, 35 | 0, 3.0, 2.6% | 0, 1, 0 |
| And the roll call | 37, 31, 30 | 1.9, 5.6, 0.8% | 1, 2, 0 |

The last two rows also have other work on the step and on wind, so their seconds are not this change's alone. **The aim of 0.5% is missed in five runs of six,** for two causes.
All four absences came in the job's first 3.2 s, to nodes that had not yet been slow. Our guess is a first task that holds a node's only thread, which we did not check. And in three runs shards left a living node, probably the weakest, which was late for 5 to 14 s at a time.
A slow home that keeps up with the others need not move at all, but a test demands that a throttled node lose its shards. That is the next thing to try.

**A rack** was found absent in two batches, and homes were dealt to its second half in between. A beat's wait would not have helped, since the batches were over a second apart. So no shard goes to a node that has not been heard since one of its zone fell silent.
The second batch was the nodes whose relay had gone with them, and which were given time to find another. That time is no longer given if their peers cannot reach them either. The simulated rack is then found within 0.2 s, for 1.1, and the job took 16.3 s, for 16.6.

## Seats

A seat keeps its holder while that is absent, and a newcomer takes such a seat. Etcd has the table under a new key, so older rosters open, and are seated afresh.

For a node that is added, [an earlier model](members-share-pools.md#the-disk-cache) found that turns which move little are uneven. So tiles still go round the seats that were there at the last dealing, and each later seat takes its share by a jump hash.
Hashed shares are less even, so all seats are dealt anew once over a third are new or empty, or at once if the cluster is idle and no disk cache has been filled.
One loss, replacement or addition moves under 2/N of the tiles, on 4 to 240 nodes, except for the one that passes that third. A change in the number of nodes can also still change the size of a tile.

## Ids

Nothing on a disk names an id: chunks go by job and shard, disk lists by disk and address, and drains by address. So to other nodes a new holder is a restart on another disk. These things did depend on the address:

- Nodes took an id's new address for the sign of a new etcd, and began again. They now accept it for a forgotten id other than their own. So an id rests for 30 s, until all have heard. One that has not heard begins again. At first it also reported a new etcd, which [stopped all jobs](promise-checks-of-0.15.0.md#a-late-sleeper-stopped-all-jobs).
- Links for letters were kept by id.
- A drain is confirmed by the sum of all serials, so the newcomer inherits the old address's.

## Not done: dealing tiles under a disk cache

A second job now changes a job's placement only if they have a file in common. With a cache, tiles still keep their fixed owners. Simulated, the even day of 4 members on 24 nodes took 10.1 s so, for 8.4.

- Dealing only the stepping gains nothing, since the reader then sends all the wind.
- Letting readers follow each job's cuts may read a tenth of the wind again in every job, which at the target is the whole two minutes.
- Fixed runs for all jobs would put a plume on a third of the disks.
- What should work is to keep the first job's runs with the seats, by seat and by the shape of the tiling, and to move no tile later. Its gain depends on whether the first job was even, and a later plume would pay for it. Tiles of one or two to a node would make it needless.

`src/placement` has 1,935 lines, for 1,815, and the coordinator has 270 more for pools and seats. The aim was fewer.
