# Tiles, crowds and the roll call: three contracts for the next data path

**This is the plan.** [A smaller roll call](a-loss-in-one-wave.md) and [woven bricks](woven-bricks.md) were built in its place, and [lanes in step had nothing to give](a-step-on-busy-cores.md). Tiles in place, resident crowds and rows are not built.
Reviews of 0.13.0 proposed sampling tiles in place, keeping particles at their worker, sending a leg's records home as one row, and finding losses by a roll call.
Three questions each lie between two of those lines of work, so they are settled here first. Figures are arithmetic, unless a method is given. A true member has 2400 × 1201 × 120 points, and 490,000 particles on each of 102 nodes.

## 1. Tiles, bricks and halos

**A tile is memory, and a brick is a view.**

- A **tile** is one member's wind at one snapshot, in a band of rows and levels, with its halo, in one allocation. It has the layout that a brick has today. Its owner's holds whole rows, with a step's reach of columns repeated at each end for the seam. A node that only helps with a crowd holds a range of columns.
- A **brick** is a box of cells. Particles are binned, counted and moved by brick. It owns no bytes.
- The sampler gets a **view**: a base, strides, and the box in which they are valid. A view of a tile covers the whole tile, so a particle that passes between two bricks of one tile costs nothing.
- Compressed, hybrid, curvilinear and ring grids are first assembled as today. The result is a tile of one brick. So there is one sampler, and two ways to fill a tile. Each kind can move to the new way by itself.
- A worker maps only the tiles of its own job's wind.

**The halo is two steps' reach, and not a window's.** Lanes in step share a clock. They need not stay in one box. A lane that reaches the halo's edge is masked out, and finishes its window at the neighbour, on today's path, where each lane has its own clock.

We drew 2 million places in the benchmark's flow at 0.15°, with its random walk. A particle crosses 1.4 rows in an hour by the mean, 6.9 at the 99th percentile, and 14 at most. The benchmark hardly moves vertically, so we took omega from a real ERA5 sample of central Europe: 0.5 levels by the mean, and 3.9 at most.

| Halo, rows and levels | 48 rows × 30 levels: strays in a window | Wind held | 24 × 15: strays | Wind held |
|---|---|---|---|---|
| 1, 1 | 1.7% | 1.17 | 3.3% | 1.35 |
| **2, 1** | **0.9%** | **1.21** | **1.8%** | **1.45** |
| 4, 1 | 0.4% | 1.31 | 0.9% | 1.65 |
| 12, 4: nearly a whole window | 0 | 1.98 | 0 | 3.27 |

A stray costs about 350 ns more than a lane in step, so 1.8% of them add 6 ns to a window of 400. A window's halo would send as much wind between nodes as the store sends to them, or twice that. And it would still need the slow path, since a physics may move a particle anywhere.
The table also says that tiles must be thick. Today's bricks of 16 × 6 would hold twice their wind. So an even release gets one or two tiles a node, and a plume's are split by deputies, and not by thinner tiles.

| Rival | Why not |
|---|---|
| One sparse mapping of the whole snapshot, so that a node's tiles share halos | Each load of a cell must then ask whether its rows are there, and loads are two fifths of the step. Pages are unmapped in every window. |
| A table of row pointers | Four more dependent loads for each cell. |

## 2. A crowd

**A particle and its open row are one thing.** They move together, and are lost together.

| Column | |
|---|---|
| `id` | 32 bits, within the member |
| `x`, `y`, `z` | Doubles |
| `state` | Whole States end to end, as `tw::Batch` shows them |
| `row` | At rest, an index into the worker's pool of rows, so that sorting moves no records. On the way, the records themselves. |

A crowd's head has what all its particles share: the job, member, step and kind. Strays, late releases and copies differ in those, and so form small crowds of their own. **A particle does not name its home.** Its id gives its shard, and the pool's table gives that shard's home at the moment of sending. So a new home adopts the particles that are under way.

At the end of a leg, or of the particle, the row goes home as one item, with the checkpoint or the ending. A row has at most 1 KiB. Where records are so frequent that a leg has more, it goes in parts of that size, each ending at a step that the plan fixes.
The node copies a crowd out of the worker's memory before it inspects it, as it does now with a task's outcome.

| Rival | Why not |
|---|---|
| A particle that hops sends home the part of the row that it has | It saves 64 bytes a hop. But the home must join parts that end anywhere, and a particle can be alive with a hole in its records. That was the second kind of loss, which a simulated cure missed. |
| Chunks keep rows as they were packed | The prototype stored 11.8 bytes a record for 9.3, and `slice` will be bound by its disk. So the format stays, and the home packs slices as now. Change it only if sealing then shows in the profile. |

## 3. What a home knows, and the roll call

[What was built](a-loss-in-one-wave.md) has no markers, keeps no rows, and repairs sums after the leg.

**A home knows one bit for each particle and open leg:** whether the row has come. It also has the last checkpoint. It does not know where a particle is, or how far.

**Nodes keep what they have sent until it is durable:** packed rows, and each leg's table of sums. That is about 100 MB. It is bounded, and to drop it costs only time.

**A roll call is a consistent snapshot of one pool.** The coordinator numbers it in the pool's view. It calls one when a node leaves, a home changes, or a node says that it dropped something, as when its worker crashes. It calls at most one in a beat.

1. A node that hears of the number notes what it has. It sends each peer a marker, with the count of the letters that it sent there before. Later letters carry the new number.
2. It adds the particles of older letters that still come. It stops when each peer's count is reached, or the time for a letter to pass a gateway has gone by since that marker.
3. It sends new homes the rows that it has kept for their shards. Then it answers every home.
4. A home that has all the answers releases, at once, whatever they do not cover.

**An answer is a set of intervals of steps:** for each particle, those that the node has counted in an open leg, or is still to take. For a job without grids only the second kind is needed, which is an id and a leg. That is about 0.7 MB from each node.

| The home finds | It releases |
|---|---|
| A particle that nobody has | A copy from its last checkpoint, which goes on |
| One that is beyond a leg whose row has not come | A copy for that leg alone |
| Steps that nobody has counted | A copy from that leg's start, which adds to the grids only in those steps |

A letter that was lost is in nobody's answer. So lost particles, letters and rows are found in the same wave, with no acknowledgements. A letter that comes too late makes a double, which is harmless to records.
**A node that has missed a roll call drops its particles and sums,** since they have been replaced. That also keeps a woken node from dragging the job back to old wind. A pause that is too short for a roll call drops nothing.

**Sums.** After a roll call the homes of sums empty their open legs, and the nodes send their kept tables again. That costs bytes, and no steps. Only the steps that the lost node had counted are taken again, in its own tiles. Copies note their intervals like any particle, so a second loss meanwhile costs only its own share, and there is no cliff.
The [marks](each-step-once.md) still prove that each step is in once. A copy takes away the mark where its interval begins, and adds the one where it ends.

**The last resorts stay.** [A leg that is owed rows when no node is in it](one-rule-for-lost-work.md) is released again, and all particles return after every eighth leg. A leg whose marks do not cancel is counted again whole. So a wrong answer to a roll call costs time, and never a result.

| Rival | Why not |
|---|---|
| Senders answer for letters until they are acknowledged | It needs acknowledgements from end to end, through gateways, for every letter of a healthy job. |
| Homes remember who last had each particle | Simulated, it found only half of the losses at once. |
| The pool drops everything, and starts from its chunks | Simulated, one loss took 20.1 s for 13.2. |
| Each row lists the tables in which its steps were counted | A lost particle takes its list with it, and its earlier steps are then counted twice. |

## The order

The view comes first, since it changes no protocol. Then closed pools. The roll call can land while records still go home one by one, with the old rule watching it: the simulator should show that the old rule then never fires. Only then do rows replace records, and resident crowds replace tasks.
