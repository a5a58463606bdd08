# Results travel packed and gathered, and pass the page cache by

**Problem.** On 102 real machines results were 260 of the 366 GB between nodes, and each task made a small letter for every home, which the event loop handled at both ends. On one machine, the nodes took two thirds as much processor time as the physics, without their readers of wind.

## How it was measured

    bench/member/run PROGRAM slice --nodes 2 --threads 4 --field-gib 4 --set particles.count=600000

That is 72.6 million records of 16 bytes, and about as many visits. The seed was fixed, and every run gave 0.9.0's digest.
Figures are ns of processor time a record, from the call graphs of `perf record`, in **single runs on five cores of a very busy machine.** Code that had not changed moved by up to a quarter between runs. Nothing here was timed on free cores.

| | 0.9.0 | Now | An independent review's floor |
|---|---|---|---|
| Writing and syncing two copies | 23 | 12 | 2 |
| Posting records and checkpoints | 26 | 17 | 9, with sorting |
| Sorting by shard | 14 | 11 | |
| Sealing, without the digest or page faults | 12 | 11 | 4 |
| The digest | 6.7 | 6.4 | 8 |
| Inspecting a worker's answer | 11 | 9 | |
| Sorting a visit's outcomes into bins | 25 | 23 | |
| Network threads, with some wind | 41 | 38 | 31 |
| Packing and unpacking, for both links | | 13 | |
| Page faults for chunks | 6 | 10 | 0 |
| **In all** | **165** | **150** | |
| Bytes between the nodes, GB | 3.12 | 2.47 | |

On 20 nodes of one thread (`slice --hours 24`, 1.2 million parcels), all bytes between nodes fell from 2.32 to 1.93 GB, wind included.

## The prefetches were never there

0.9.0's ledger announced each record 24 items ahead, but its object file had no prefetch instruction. g++ 12 seems to take a function that only prefetches to do nothing, and drops the call unless it was inlined first. Such helpers are now `always_inline`.

**Wrong guess: the loops were slow for not knowing their sizes.** `with_item_size` compiles them for the usual sizes, and `ParticleView` spares a copy of each header to the stack. Beyond posting and sorting, the gain is within the noise.
A task's particles are copied six times, through about 2 MB of buffers, so they probably wait for the cache.

## The disk

[Direct writes lost](results-off-the-loop.md) once, at half the speed. This time they did not. Four processes each appended 96 chunks of 2.6 MB, and synced every sixth; two runs:

| | Seconds | Processor's |
|---|---|---|
| The page cache, with early write-back | 0.48, 0.48 | 0.64, 0.69 |
| `RWF_DONTCACHE` | 1.32, 0.59 | 0.67, 0.54 |
| **`O_DIRECT`, through a buffer of 1 MiB** | 0.49, 0.49 | 0.29, 0.29 |
| The same, with 4 MiB | 0.42, 0.43 | 0.25, 0.29 |

The trial's buffer had huge pages, which the store's does not ask for. Only a chunk's whole blocks go directly, so the files are the same, and so is the sync. One write is under way at a time: a disk with a long latency may be slower than before, and none was tried.

## Packing

Each word goes as its difference from the same word of an earlier item, in 0, 2, 3 or 4 bytes, four words to a shuffle. In a chunk that item is the trajectory's last record. In a bundle it is another particle of the same task, so nearby.
What would not shrink by an eighth goes as it is. A chunk is checked after it is unpacked, against checksums made before it was packed.

**On loopback it loses a little:** 13 ns, and more page faults, for 3 to 6 saved. That is about 1.5% of the job's processor time. It is kept for real links, where the tunnels took 4 ns a byte, so that 9 bytes are worth 36 ns; and some of those were full.
The benchmark flatters bundles, since all parcels of one age have the same mass, which then takes no bytes.

| Rival, by arithmetic only | Why not |
|---|---|
| Exclusive or, and a bitmap of zero bytes | It need not know the rows, but saves 15% of a chunk, not 25 |
| Second differences | A random walk leaves them no smaller |
| Storing chunks packed | A new format, and the disk was not shown to be the limit |

No record is relayed on up to 128 nodes, so routes were left alone.

## Gathering

A task with more than eight small bundles for other nodes puts them in one buffer. Each 2 MiB, or after 48 ms, or when nothing is being stepped, a *gathering* task makes a letter for each home. The home's sorting task opens it.
So the loop handles a letter for about twenty tasks' bundles, and a bundle's header is 17 bytes, not 33. Those limits were reasoned, not tuned.

On 48 nodes of one thread (`slice --hours 24`, 2.4 million parcels), **sending and taking results cost the loop 7 ns a record, and had cost 34.** Gathering costs the tasks 10.
That is one run each, and the later build had other changes too: its workers took a third less time.

Until they are sent, those results count as their node's occupancy. Otherwise a survey could find their particles nowhere, and the home would release them again.

## Leads

- Let a visit's buffers go straight to the desk, and its outcomes straight to the queues: two copies fewer.
- Pack a chunk while it is sealed, and check it while it is unpacked. Each is now another pass over cold memory.
- `M_TOP_PAD` of 64 MiB cut the page faults for chunks from 10 ns to 3.5, for 21 MiB more at the peak. But each thread's heap could keep that much, beyond what a node is said to need. A bounded pool would not.
- A checkpoint packs badly. With nine records to a leg, checkpoints are about a quarter of results' bytes.
- Hops are not packed, though a third of a particle's header is the same for all.
- The job's tail was not touched.

## Finer rules, as of 0.11.0

Chunks are stored unpacked. Those of 512 KiB or more are written past the page cache, where the file system allows it. Chunks that reach a disk during one sync share the next.
When too much is on its way to the disks, complete legs wait unsealed, and in the end particles wait too.
