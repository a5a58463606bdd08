# Results and hops are packed by the bit, and second copies avoid a slow partner

Chunks are now [packed as they are made](packed-slices.md), and not for each link. Results have [a packer of their own](results-on-the-wire.md).

**The problem.** On [102 machines](a-hundred-machines.md) a node sent 2.6 GB of `member`, on links of 130 to 290 MB/s, and the system took 26 of its 74 processor seconds. Most of the bytes were results.
[The first packer](fewer-bytes-and-letters.md) gave each word 0, 2, 3 or 4 bytes, and two more bits to say which. It left hops, checkpoints in chunks, and each trajectory's first record as they were.

## The packer

Each word of an item now has one width, in bits, for a block of 32 items. Four items are transposed, so that a vector holds one word of each, and SSE2's shifts write four streams of bits at once.
In a chunk an item is a trajectory's whole row. Each word is compared with the row before or with the record before, whichever is narrower. A checkpoint's doubles are compared with the last record's floats.

These are made-up items with the main job's ranges, in the cache of one Zen 5 core, as the best of 300:

| | Plain bytes | Before | Now | ns to pack and unpack, before | Now |
|---|---|---|---|---|---|
| A record, in a bundle of 150 | 20 | 13.8 | 11.5 | 3.1 | 7.3 |
| In a bundle of 16 | 20 | 15.6 | 14.0 | 3.9 | 10 |
| In a chunk with nine to a row, with the position | 18.8 | 14.2 | 10.9 | 3.3 | 6.5 |
| And the position compared with the record | | | 9.8 | | 7.0 |
| A hop, one of 150 | 48 | 48 | 24.6 | | 10.5 |

**It takes twice as long.** On loopback that is about what the bytes save, or a little more. It is kept for real links, where it has not been timed.
The benchmark flatters it as it did the last one: parcels of one age have one mass, which takes no bits.

On many nodes a task has only dozens of records for each home. So the gathering task now joins bundles that have one head, and packs them afterwards.

| GB between nodes, in [the scaled jobs](the-heap.md) | Before | With all of this |
|---|---|---|
| 24 nodes | 1.80 to 1.98 | 1.42, 1.51 |
| The same, even | 3.77, 4.32 | 2.50 |
| Unequal | 3.40 to 4.30 | 2.59, 2.50 |

Wind is a third to two thirds of these, differs with each run's cuts, and was changed meanwhile by other work. So only the first table says what packing gains by itself.

| Rival | Why not |
|---|---|
| Packing wind | In two files of ERA5 a word needs 27 to 31 bits. It would mostly help a smooth, made-up field. |
| Compiling for AVX2, or with `-O3` | No faster. |
| Sorting a bundle's ids, or giving a home consecutive shards | By arithmetic it saves 7 bits of 92. One costs a sort, and the other sends a reader of a range to one node. Not built. |

## A slow partner

A few real machines had a quarter of their processors, and still took a third of their neighbours' second copies. Jobs ended with seconds of waiting for one.

**What failed:** sending each chunk to the partner with the fewest under way. A shard's legs then lie on all three in turn, and inventories grow with the legs.
After a restart, a copy that ends before the last leg is also compared with a whole one. A node that is still checking its disk then stores it again, which a story of the simulator caught.
So a shard leaves its partner only if a chunk has waited there for two ticks, and another has under half the backlog. It then stays with that one. The needless copy can still be made of a shard that has moved.

Repair had 4 MiB under way from each source, which is one chunk. Now it has 8 to 32 MiB, by the node's memory.
**Spreading all repairs over three partners failed too:** a running job's chunks then queued behind them on every link. So only a job that is not yet done has its repairs spread. Neither change was timed.
