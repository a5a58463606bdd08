# A node's `new` is jemalloc's, and nothing else is

**The problem.** A node's threads hand nearly every buffer to another, which frees it. In the unequal job, glibc's heap and its lock had about an eighth of the nodes' samples.
Preloading jemalloc [took that job from 13.1 to 10.5 s](a-hundred-machines.md). But it also replaces the heap of users' physics and of HDF5, where glibc catches a double free, and its memory had not been measured.

## The design

The program defines `operator new` and `delete`. They go to jemalloc if the command is `node`, which is decided before any library's constructor runs. `malloc` stays glibc's.
Debian's archive has no prefix, so `cmake/jemalloc.cmake` hides all but five of its names and drops its constructor. A client or a worker never starts it.

## What it gained

    bench/member/run PROGRAM slice --members 2 --unequal --hours 48 --nodes 3 --threads 2 --field-gib 3 --set particles.count=1350000
    bench/member/run PROGRAM slice --even --hours 24 --nodes 2 --threads 4 --field-gib 4
    bench/member/run PROGRAM slice --hours 24 --nodes 24 --threads 1 --field-gib 8 --set particles.count=1470000

All ran on six cores of a machine with a load of 50 to 190, so **wall times meant nothing.** The figure is the nodes' processor time over their physics workers', whose work is fixed. Equal runs differed by a tenth or more.

| | Unequal | Two nodes | 24 nodes |
|---|---|---|---|
| glibc | 1.88, 1.81 | 1.26 | 1.18, 1.28 |
| jemalloc, one arena | 1.48, 1.59, 1.85 | 1.10, 1.11 | 1.40, 1.45, 1.50 |
| **Four arenas** | 1.47 | 1.07 | 1.34 |
| One arena, with huge pages | 1.63 | | 1.25 |
| One arena, which keeps no free pages | | | 1.81 |
| A mean node's peak in MiB: glibc; four arenas | 1,442; 1,458 | 2,321; 2,207 | 141; 166 |

**Nodes of one thread gained nothing, and may have lost a little.** They have no lock to queue for, and touch more fresh memory. Smaller thread caches and one buffer for a task's visits brought their peak to 150 MiB.
The jet on 150 such nodes peaked at 45 MiB for 38, in 528 processor seconds for 547.

Two nodes that filled their 768 MiB of particle memory peaked at 742 MiB for 718. Twenty seconds after the job they held 135. With glibc they held 680 two seconds after it.

## Where the rest goes

With jemalloc, and before [packing by the bit](packing-by-the-bit.md). Samples are in hundredths of the workers', from one profile with frame pointers.

| | Unequal | Two nodes | 24 nodes | 24 nodes, even |
|---|---|---|---|---|
| **The nodes** | **163** | **106** | **150** | **246** |
| Fresh pages for bricks | 12 | 3 | 11 | 12 |
| Fresh pages for slabs, and unmapping | 10 | 17 | 7 | 24 |
| Fresh pages for the heap | 6 | 7 | 13 | 9 |
| Both allocators, about half each | 9 | 6 | 8 | 16 |
| Sockets and TLS, reads of wind included | 19 | 6 | 19 | 36 |
| libcurl, decoding, cutting and keeping wind | 30 | 17 | 14 | 43 |
| Handing particles to a worker, and taking them back | 15 | 12 | 16 | 15 |
| Results, from a task to two disks | 21 | 16 | 20 | 21 |
| Scheduling, and the rest of the loop | 10 | 6 | 18 | 30 |
| Waking threads, and samples without a call graph | 31 | 16 | 24 | 40 |

So a record's whole way costs about 60 ns, of which the digest is 6 and two copies for the disk about 7. With that way free, these jobs would use 6 to 8% less. No function on it has over 2% of the whole.
Real machines' links cost them several nanoseconds a byte, so we turned to bytes.

## Wrong guess

We took the bricks' fresh pages for a cache that fills with spent bricks. It does reuse those. It is full because a node holds 12 to 15 snapshots that are still to be stepped in, or only just were.

## Leads

- libcurl and OpenSSL can both be given an allocator. That would save about 1% of a job.
- A chunk on its way has four fresh buffers: sealed, packed, received and unpacked. On small nodes they are a third of the heap's page faults.
- On 24 nodes, a leg with 42% of the steps was sealed at 62% of the job, since some particles are six windows behind others. Where 102 nodes share one disk, that leaves the writing for the end.
