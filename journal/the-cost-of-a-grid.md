# A grid's cells are found in vectors, and its weight is picked from the record

*These figures are older than [heights and mixing](heights-and-mixing.md) and [the present kernel](a-step-in-vectors.md).*

**The problem.** A daily grid of 1° and 20 layers may add a quarter to the fleet job. It added 23 to 32%, and 60% with a weight.
A profile gave two causes. One step in five or so changes cell, and each such lane was looked up and hashed alone. And a weight
wrote a whole record at every step, through virtual calls, only for one value to be read back.

The figures are shares of the profile of a sparse job, since times on that machine varied by more than the differences.

| Finding cells and adding | Share |
|---|---|
| Before: each lane keeps its cell's limits, and is looked up when it leaves them | 11% |
| Cells by arithmetic in vectors; every lane adds to a small hash table, without branches | 10% |
| The same, with keys made in vectors and a branch for a new slot | 11% |
| **Chosen:** cells in vectors; each lane keeps a sum, which goes to that table when its cell changes | 8% |

Arithmetic may round across an edge, so a lane within 2^-44 of one is looked up among the edges themselves. The bits are those of before.
A term's size is part of its key, so adding never shifts digits.

**A wrong guess.** We expected three additions a lane to be nearly free. But the table does not stay in the first-level cache beside the wind's
corners, so touching it at every step cost as much as the look-ups had.

**The weight.** The physics' `record` is now also compiled with a recorder that keeps only the named variables. Inlined, that is one comparison of a
name for each. A Python physics runs its record for the whole batch, unless that samples the field. Reading the weight from the State would be
cheaper still, but it would need a second way to name things, and could not give a value that is worked out.

**Homes.** Two nodes hid the largest cost. A grid had one home for each 250,000 cells, so six nodes of 102 took in everybody's sums, and several nodes were called slow.
The even job took 17-20 s in place of 11. On 40 machines, where it takes 9 s, it took 14.7 and 11.7 s with 3 homes, 11.8 with 14, and 12.3 and 10.7 with 40.
A large grid now has a home on each node. What remains is nearly all in stepping, which takes a fifth longer.

**What is left.** [The figures](../docs/grids.md#cost) depend on how many particles share a cell. Where few do, most of the cost is in the node's own table,
on the event loop. A height is still worked out for one particle at a time.

## What is worked out at each step

The recorded variables that a grid names are worked out after every step. `"atmosphere"` and Python physics skip the others, unless a grid names a coordinate.
In C++ the whole of `record` runs, so keep it cheap. Heights, the air and scalars at the particle's own place are read for a whole batch at once.
