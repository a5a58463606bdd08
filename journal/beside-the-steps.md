# What a node spends beside the steps

**The problem.** On real machines [a node uses four fifths as much as its workers](where-the-time-goes.md), and its event loop is full wherever the host is slow.
The aim was many small gains. **They came to 5 to 8% of the node, a sixth of its loop, and 2 to 3% of the job.**

**The method.** `perf` sampled `slice --hours 72 --nodes 3 --threads 4`, with the kernel, from `submit` to done. A scratch build named each thread after what it was doing.
It had 12 threads of a Zen 5 whose others were loaded, so wall times meant nothing. Each run is scaled so that Philox and the user's loop take their usual 12.6 s. Every run gave the same digest.
Figures are processor seconds for 2.6 billion steps and 130 million records, as means of three runs in turn. Equal runs differ by 3 to 10% in a row.

| Thread | Plume: a76ae31f | Now | Even: a76ae31f | Now | The plume's largest causes, before |
|---|---|---|---|---|---|
| Workers | 56.1 | 57.4 | 66.7 | 65.0 | RK4 30, the user's loop 8.4, Philox 4.2, calls for each batch 6.5, boarding and leaving 2.7, copies 1.0 |
| Tasks that serve them | 15.2 | 14.4 | 20.0 | 19.7 | Copies 3.6, lining up 2.6, inspecting 2.1, packing 1.3, binning records 1.0, weaving 0.7 (3.9 if even) |
| Reading wind | 7.8 | 7.5 | 20.5 | 20.3 | Socket calls 1.7, libcurl 1.0, copies 0.5, fresh pages 0.4 |
| Network | 5.7 | 5.4 | 6.5 | 6.3 | Socket calls 2.2, copies 1.1, the cipher about 0.7, page faults 0.5 |
| **The event loop** | **5.1** | **4.2** | **7.7** | **6.4** | The kernel 1.0, of which giving pages back 0.3. No function of ours has 3% |
| Posting | 4.8 | 3.6 | 5.0 | 3.6 | A cache miss for each record 2.8, page faults 0.5 |
| Sealing | 4.1 | 4.0 | 4.3 | 4.1 | The digest 1.1, packing 0.9, page faults 0.4, checksums 0.1 |
| Sorting | 3.5 | 3.5 | 3.5 | 3.4 | Dealing 1.6, unpacking 0.9 |
| Writing the disk | 1.5 | 1.6 | 1.5 | 1.5 | The kernel 1.0, the copy to aligned memory 0.5 |
| **The node** | **47.6** | **44.0** | **69.0** | **65.3** | |
| The benchmark's archive, and etcd | 4.8 | 4.6 | 10.3 | 10.4 | |

The later columns also have other changes, of which only those to reading touch these rows.

## What was kept

| Change | Its own gain |
|---|---|
| **Free pages are kept.** jemalloc's threshold for large blocks also applies to free neighbours that it has joined, so a leg's pages went back at once, on the loop | A quarter fewer faults, and 1.3 s of the kernel. Giving pages back on the loop fell from 0.32 s to 0.09. A node that is idle for 3 s now trims its heap |
| Records wait 96 ms more once they are sorted, and twice as many places are prefetched | Placing them: 2.8 s to 2.0. Each half gave about 0.5 in single runs |
| What the hand-over and the packer touch in order is prefetched | 3.1 s to 2.2, in those three functions |
| A turn of the loop waits for a few tasks, while enough are ready | The loop of two even nodes of 6: 7.2, 6.4, 6.8 to 6.5, 6.0, 6.3. The plume, once: 4.2 to 3.7 |
| A shard's part of a sorted batch is 32 KiB, and not 8 | That loop, twice: 5.6, 6.4 to 5.5, 5.5. Sorting is no faster |
| A brick's strands are found by the first to weave it, and a slab's geometry is inlined | About 0.2 s and 0.1 s of the even loop, by their functions. That is within the noise of the whole |

**The cost.** The plume's nodes peak at 700 MiB each, where they took 640. Even ones are unchanged.
The longer wait also moved a story of the simulator onto a fault of the coordinator's: a moment's absence wiped a starved node's record.

## What lost

| Tried | Outcome |
|---|---|
| A task's buffers stay with the thread that last had them (7064eef7) | Nothing. Each visit streams over a megabyte of wind through the core's cache |
| Tasks of at most 96 KiB, to stay in that cache | Their copies fell by an eighth, and the loop rose by a third |
| Huge pages for a long job's heap and slabs (ea714653) | The node's own code was up to a tenth faster, but first touches cost 0.5 to 4 s, since this host takes free huge pages back. 96 hours gained nothing. Thirty days should gain about 3%, which was not measured |
| A thread of its own for the loop | One run: 6.8 s, where turns that wait took 6.5. It would also need a new way to call spare threads |
| Lining up only in every second or sixth window | It saved 0.4 or 0.7 s, and RK4 took that back |
| The delta packer and the digest compiled for AVX2 (e8de81e4) | Nothing |
| No call to look for a twin (4ea1574e) | Its 0.3 s moved to its neighbours |
| A short way through the inspection, for a particle that is like the one before | 0.1 s |
| Prefetching the desk's next part during the inspection | 0.2 s |
| `memcpy` without `rep movsb` | Slower |
| One arena; two; splitting large free extents; pages kept for 30 s | Slower; nothing; nothing; 0.5 s, for more memory |

**Wrong guesses.** We took the slow loops of the hand-over for a disabled store bypass, and then for data left on another core. They are some dozens of instructions on a shared core, and memory that copies at 7 GB/s.

## What stands in the way

- **A particle's visit moves about 600 bytes through cold memory,** in nine buffers. None of them costs over 1% of the job. Only particles that stay at their worker would remove most, and that is about 6%.
- **The loop is still 4.5% of an even job, on nodes of 4 or 6 threads.** At that share one loop feeds 22, though larger nodes have longer tasks and [took less](a-lighter-loop.md). On busy cores its turns also last over half as long again as their processor time, since other threads displace it.
  A third of the even loop goes by the part of a slab, and the rest by the visit. Fewer and larger parts are the one cure that is more than a hundredth or two.
  Two nodes of 6 threads left 6 to 8% of their cores idle, as did four of 3, mostly while the job began and ended. Nodes of 16 were not timed, for want of free cores.
- **A request for wind costs about 250 µs,** and 100 more at the archive. That is a fifth of the even job.
- A user's step is repeated once in 1,024, to catch physics that is not deterministic. By its functions that is about 1% of the job. We left it, since it guards results.
