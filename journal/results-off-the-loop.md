# Results are sorted by tasks, which borrow their homes

An independent review found that a record cost 261 ns, most of it on the event loop, where the floor is 59. With a step of 15 ns and a record every 20 steps, a node of 16 threads makes a record every 19 ns.

## How it was measured

A job that is nearly all results: 600,000 particles whose step only decays a mass, with a record of 16 bytes every second step and nine to a leg. That is 72.6 million records, and 1.43 GB a copy. Two nodes shared four cores.
Figures are ns of processor time a record, from `perf record`, in single runs. The machine was busy, and code that had not changed moved by a third between runs, so only large differences mean anything. Every run gave 0.8.0's digest.

| | 0.8.0 | Tasks | And sealing by trajectory | And no copies in the store |
|---|---|---|---|---|
| Placing records | 30, on the loop | 8 to sort and 10 to post | 7 and 8 | 6 and 6 |
| Looking for lost particles | 6, on the loop | 4 | under 1 | |
| Sealing | 12 | 16 | 3 | |
| The digest | 8.5 | 9 | 6 | |
| `memmove`, everywhere | 31 | 29 | 27 | 20 |
| The nodes' whole time, without workers | 256 | 227 | 191 | 156 |

The whole time includes handing particles to their workers, every second step.
With the network threads too, and four threads a node, call graphs gave the loop 16 ns a record, of which **about 8 are for results; the aim was 5.** The ledger has 2.7, freeing chunks and the rest of the store 2.6, and copying letters into frames 2.3.
Half of that was in `malloc` and `free`, with one heap for all threads. The nodes' own accounts of the loop, which include waiting for a core, fell from 135-154 to 35-43.

## The design

A *sorting* task splits a batch of bundles by shard. A *posting* task takes some homes away from the loop, enters their results, and looks for lost particles. It also begins new homes, and sorts what they release by brick.

| Rival | Why not |
|---|---|
| Senders sort by shard | On 102 nodes a task's 15,000 records go to 3,600 shards. The loop would handle a bundle for every four records. Not built. |
| One task, and a lock on each home | It saves a copy. But the loop reads homes too, and the simulator would see none of those races. Not built. |
| Heap records up, and place them when the leg is sealed, as the review's trial did | A repeated record is counted as a missing one, so a leg could close too early. Lost particles cannot be found without placing them. |

Three rules keep the promises. Each has a test in `ledger_test.cpp`.

- **Batches reach their shards in the order in which they came,** however their tasks finish. Otherwise a leg could close ahead of a copy that differs.
- **A survey follows the results that came before it.** A home acts on it only once those are sorted, and it has them.
- **A survey that came while a task was releasing particles is dropped,** since it could not have found them.

Results wait up to 32 ms on a busy node, so that a row's cache lines take several at once. That figure was reasoned, not tuned.
Beyond a thirty-second of the particle memory none waits. Beyond an eighth, stepping stops and the loop runs the tasks. Beyond half, or 48 MiB if that is more, other nodes' letters are dropped.

Looking for lost particles cost time though none was lost, since every stretch is deserted once the particles have passed. Now the rows' bitmaps rule out 64 particles at a time. `leg_test.cpp` holds that against the exact rule.

## The store

A chunk stays in the buffer that it was built or received in, and another thread checks it. A job may have up to 64 MiB on the way, where it had 16: at 500 MB/s those last only 32 ms, which a sync and the journey can exceed.
**That gain is reasoned, and not shown.** With records of 332 bytes, four cores were full at 0.8 GB/s with either bound.

`O_DIRECT` lost. Four processes that each appended 192 chunks of 2.6 MB, and synced every twelfth, wrote 2.8 to 3.1 GB/s in the store's way and 1.4 GB/s directly. Direct writes took less than half the processor time, which would save about 10 ns a record.

## What went wrong

Counting unstored chunks as particle memory made the nodes of a paused job call themselves full. Others then asked them for work every millisecond, which `APausedJobLetsItsNodesSleep` caught. They are counted on top, as before.

## Progress

`share_stepped` adds the nodes' counts of steps to a figure that is kept between the steps stored and the most that the job can take. So it survives counts that start again, and cannot pass 1.
The homes' accounts would leave out repeated steps, but they stand still between records, which may be a whole run apart.

## Leads

- **Homes do not follow their members.** Spreading them over all nodes took 29 s against 33 for four unequal members on four nodes, but equal runs differed by as much, and it sent a fifth more. It [lost on 26 machines](when-wind-is-the-work.md). Moving a home wastes the legs in hand.
- Large bundles could leave without a copy, as chunks do. On a hundred nodes they are too small for that to matter.
- A chunk is freed on the loop, and the heap then gives pages back. A pool of chunks and rows would spare that, and about 3 ns of page faults.
- The simulator charges these tasks nothing for their records.

## Finer rules, as of 0.11.0

A task has a home to itself while it runs, so nothing is locked. Waiting results count as particle memory. If they fill an eighth of it, stepping stops and the event loop runs those tasks itself.
