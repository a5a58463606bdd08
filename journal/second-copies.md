# Second copies go half way round the ring, and slow is not the same as silent

*Partners now also follow [zones and drains](zones-and-drains.md), and large chunks go to three partners, [avoiding a slow one](packing-by-the-bit.md#a-slow-partner).*

All of this rests on reasoning and on tests in simulation. The other options were not built.

**Where.** A second copy must leave the machine, though consecutive ids share one. It must also cost few sockets, and few pairs of
losses should take both copies of anything.

| | |
|---|---|
| A hash of the shard | Even, but every pair of nodes shares something, and each node talks to many. |
| The next node on another host | All the nodes of a machine pick the same one. |
| The same rank in the next group | Reuses a connection, but with 32 nodes on two machines the next group is mostly on the same machine. |
| **Chosen:** half way round the ids; then a quarter and three quarters | One partner each, an even load, and sets of four. |

Where chunks lie is known from inventories alone, so the rule may change as nodes join.

**When to give up on a partner.** A pause must cost about a second. But when all nodes share a busy disk a sync can take longer than that,
and a plain timeout would answer an overloaded disk with more copies. So after 0.4 s the sender asks about the chunk, five times a second.
A second of silence sends it elsewhere. "Still writing" buys three seconds, plus four times what deliveries have lately taken.
A healthy cluster sends no such questions: a chunk costs one message each way.

A node's own disk is treated as one more destination, so a stalled or full local disk needs no code of its own.
