# Each step is in a grid once, by marks that cancel

**The problem.** The engine repeats steps freely, and throws away the second copy of a record. A sum has no second copy to throw away.

**Options.** Only the last was built.

| | |
|---|---|
| Each particle carries its cells home, with its records | Exact for free. But nothing is added up on the way, so bytes grow with steps and not with cells. |
| An account for each shard and leg | A fault costs only the shards that it touched. But every shard would send and store its own copy of the same cells. |
| Coverage runs, and particles of weight -1 to correct them | The least work after a fault. It needs an interval set for each particle, and a second way of releasing. |
| **Chosen:** one account for each member and leg, checked by a hash that telescopes, and a recount if it fails | Nodes add up all that they step. The account is eight bytes. A fault costs a member a whole leg. |

The protocol is [below](#the-protocol). Sums are kept as shards with no trajectories, so the catalog, repair and "done" did not change.

**What the simulator found.** Four of the first 1,600 seeds never ended. A home of sums held particles back until its oldest leg balanced,
which takes every shard. But shards that lack memory take turns, and those waiting could not begin. Now nobody waits for sums while
any shard waits for room; what the home cannot hold is counted again. 4,000 seeds then passed.

**What a fault test found.** Four faults gave 172 recounts. A member whose particles had all ended sealed its empty legs at once, and the home of its sums
turned those openings away as too far ahead. It now takes them, and a home that is behind waits for quiet only once.

**Why a fault was slow.** We guessed that it was the waiting between recounts. Killing one of six nodes in the fleet job's small form showed two causes.
With short legs it was the waiting: nine or ten legs, at half a second each. With long legs it was the work, and most of that was owed to a few particles
that had run ahead: 15 lost in a leg spoil it as surely as 30,000. So particles may now be spread over only three legs, or half a second's worth,
and several legs are recounted at once where memory allows. These are two or three runs each, on a busy machine.

| A kill adds | No grid | Before | Now |
|---|---|---|---|
| 36 legs | about 1 s | 3.1 to 3.6 s, in 9 or 10 recounts | 2.2 to 2.6 s, in 2 or 3 |
| 6 legs, in a job of 5 s | 1 s | 3 to 6 s: 2 to 4 legs | 4 s: 2 or 3 legs |

**What is missed.** A long leg is still traced again whole, for the sake of one node's part. Only the third option above would mend that.
A new home of sums must recount even empty legs. Grids have no prefixes.

## The protocol

This is its first form. A recount now [takes only the steps that were lost](a-loss-in-one-wave.md#sums), by the third option above.

- Each member's cells are divided among a few *sum shards*, which are stored, repaired and verified like any shard.
- Sums are added up, encoded and decoded on the stepping threads. The event loop only hands them on, unless a home has 16 MiB unread.
- A particle has a *mark* at each step: a hash of the two numbers. A leg opens with its particles' marks. Each visit subtracts the marks that came and adds those that left, and sends them with its sums.
- A leg is sealed when its marks cancel. If a step is missing or doubled, they do so with a chance of 2^-64.
- Otherwise the coordinator orders a *recount*: copies of the member's particles are traced through that leg again, from the checkpoints.

A fault thus repeats the open legs of each member that it touched. Particles may be spread over only three legs, unless legs are short.
Recounts use an eighth of `--particle-memory`, a few shards at a time if need be.
Shards that take turns for lack of that memory go a few legs at a time. If other jobs or lost nodes are the cause, they run on, and a large grid's later legs may be counted again.
A node that has restarted since the job's first recount takes no part in one, unless most have. A recount is replaced only once its particles are gone, or the job has stood still for two minutes.

A sum shard holds a million cells of one leg, and a node compresses a job's sums beyond 180,000 cells. A job has enough shards for full grids if the memory allows. One that needs more fails, and says to raise `tuning.sum_parts`.
