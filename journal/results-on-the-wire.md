# Results cross links as distances from a base

**The problem.** On 102 real machines the links bounded a true member. Of 228 GB, about 100 were results on their way home: 16 bytes a record with its share of checkpoints, where a chunk stores 9.3.
They were [packed as chunks are](packing-by-the-bit.md), by differences in blocks of 32. That suits a row of one particle. But a letter has different particles, in no order within their brick.

- The difference of two such places takes a bit more than either's distance from the brick's corner.
- A task has only dozens of records for each home, so most blocks held two tasks' bricks, and took the width of the gap between them.
- An id took 27 bits, though its home has only a hundredth of the member's particles.

**The design.** `ResultPacker` ends a block where a task's results end, gives each word a base, and counts ids within a list of the shards that the bundle has. Nothing that is stored has changed.

| Bytes a record | Differences | Now | ns to pack and unpack: before; now |
|---|---|---|---|
| Made up: 102 homes, and 30 records from each task | 12.2 | 10.7 | 8.0; 10.5 |
| The same, with 8 from each | 12.6 | 11.7 | 7.9; 14.4 |
| A checkpoint, likewise with 30 | 23.2 | 21.7 | 13; 18.5 |
| Made up: 4 homes | 10.4 | 10.0 | 10; 12.3 |
| Recorded from `eighth` on 48 local nodes: 13 million gathered records | 11.1 | 10.1 | |
| Their endings | 3.2 | 2.3 | |

By arithmetic the list saves 7 of the first row's 12 bits. The times are the best of a hundred on a busy Zen 5. The link costs 2.6 ns a byte on loopback, so the processor about breaks even.
**It has not been timed on real links,** where it should save a twentieth of all bytes. A set of such places and ids holds about 9.3 bytes a record.

| Rival | Why not |
|---|---|
| Blocks of at most 44, 32, 24 or 16, to follow the order in which particles are lined up | 10.14, 10.18, 10.25 and 10.43 bytes, for 10.13 with 64 |
| Sorting a letter by id | By arithmetic as good as a base for each task, and it costs a sort. The two exclude each other |
| Giving a home consecutive shards | It needs no list, but sends a reader of a range to one node |
| The difference from the particle's last record | 6 bytes, but the stepper does not have that record, and the home may not yet |

## Leads

- A leg's last record mostly repeats its checkpoint's position. Sent as one item, the two would save 10 bytes a leg, which is 7% of results.
- Legs twice as long would save about 1.7 bytes a record, of the 24 that results and second copies take. A fault would repeat more.
- A task's results for one home could be grouped by shard, which saves 3 bits each.
