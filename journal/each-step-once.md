# Each step is in a grid once, by marks that cancel

**The problem.** The engine repeats steps freely, and throws away the second copy of a record. A sum has no second copy to throw away.

**Options.** Only the last was built.

| | |
|---|---|
| Each particle carries its cells home, with its records | Exact for free. But nothing is added up on the way, so bytes grow with steps and not with cells. |
| An account for each shard and leg | A fault costs only the shards that it touched. But every shard would send and store its own copy of the same cells. |
| Coverage runs, and particles of weight -1 to correct them | The least work after a fault. It needs an interval set for each particle, and a second way of releasing. |
| **Chosen:** one account for each member and leg, checked by a hash that telescopes, and a recount if it fails | Nodes add up all that they step. The account is eight bytes. A fault costs a member a whole leg. |

[grids.md](../docs/grids.md#in-a-cluster) has the protocol. Sums are kept as shards with no trajectories, so the catalog, repair and "done" did not change.

**What the simulator found.** Four of the first 1,600 seeds never ended. A home of sums held particles back until its oldest leg balanced,
which takes every shard. But shards that lack memory take turns, and those waiting could not begin. Now nobody waits for sums while
any shard waits for room; what the home cannot hold is counted again. 4,000 seeds then passed.

**What a fault test found.** Four faults gave 172 recounts. A member whose particles had all ended sealed its empty legs at once, and the home of its sums
turned those openings away as too far ahead. It now takes them, and a home that is behind waits for quiet only once.

**What is missed.** Legs are recounted one at a time, and a new home of sums must recount even empty ones. Grids have no prefixes.
