# The main job's time goes in a thousand small costs

*These runs are older than 0.4.0, which replaced the placement that they had: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** `bench/run marrowfield` took 1.5 to 1.8 times the sum of its floors, against 1.25. A visit there is 20 steps and ends with
a record, so whatever is done once a visit counts. The job is bound by the processor: a node is busy for nine tenths of it.

Profiles are of 8 of the 32 nodes, in ms for each node, on a shared Intel machine. The same work varied by a third there from minute to minute.
So read each column against its first row, which we did not change. Each is one run.

| | At first (4b30377) | After the first cuts | Near the end |
|---|---|---|---|
| The user's own code | 2,175 | 2,040 | 2,075 |
| Sampling the wind ([its own story](stepping-kernel.md)) | 4,810 | 4,865 | 3,953 |
| The kernel: files, sockets, page faults | 1,493 | 1,274 | 977 |
| Copying and comparing | 1,277 | 1,116 | 982 |
| The ledger | 1,001 | 461 | 372 |
| TLS | 537 | 584 | 426 |
| The heap | 322 | 405 | 285 |
| All the rest | 2,376 | 2,060 | 1,928 |
| In all | 13,991 | 12,805 | 10,998 |

## Records: heap them, and sort them once

A record took 230 ns to take in. It was put straight into its place among a leg's records, and counted in its particle's account.

| | ns for a record |
|---|---|
| Place and account, both fetched 16 records ahead | 157 in the leg itself |
| Only the place; a bit says that it is filled (20fb54b) | 113-125 |
| The same with the heap on huge pages | 104 |
| **Appended to a heap, which is sorted when the leg is sealed** (4724655) | 16-26, and about 15 to sort |

We guessed that one miss instead of two would halve it. But stepping empties the caches and the TLB between two letters, and the time stayed
on the prefetch. A second copy of a record must still be compared at once, so it sorts the heap early. That happens only after faults.

Binning records by shard as they are made, so that the home looks a shard up once, lost: it saved 20 ms in the ledger and cost 57 in the bins.

## Wind

- **Slabs use their pages again.** With that and fewer growing buffers, page faults fell from 3.1 to 0.8 million.
- **A brick is filled one variable after another, and interleaved by the thread that first steps in it.** The event loop had made three strided
  passes over cold memory. The processor time is about the same, but it is off the loop.
- **Plain floats are only checked, not unpacked**: 115 ms became 50.
- **Cubes.** Bricks shaped by the wind made the nodes load the field 2.08 times, and bricks of 45x23x31 1.88. That was 1% of the time.

Each byte sent between nodes costs about 3 ns, on both sides together, and a node sends 600 MB. Half of that is wind.
Reading plain files in each block's own rows would spare it, but not for compressed files or on a shared file system. It was not built.

## Starting

`submit` opened 388 files one after another, because the library serves one thread. Now up to 16 child processes do: 0.8-1.3 s became 0.2-0.3 s.
A first compilation of the physics takes 1.1 s more. Running it beside the survey would now gain only those 0.2 s.

## Longer visits and batches

A round here is 75 ms, yet letters left every 1.2 ms and visits ended after 2. The four teams of one run were given different settings, four times over.
Batches of 8 ms, and visits of 8 ms, each took about a tenth off the time for messages. Both now grow with the round, up to 5 ms; messages fell from 430,000 to 200,000.
A node also finishes a queue before it turns to a longer one. That should spare warming a brick again, but **we could not tell its gain from the noise.**

Legs twice as long would save about 3%, by the profile. They need 25 MiB that a node does not have.

## Memory

The peak was 130-145 MiB, and 150-170 whenever the disk lagged: each shard then held four chunks, and its second holder held them again.
Now a shard stores one at a time once a node has 4 MiB unstored. A leg's start is also the last leg's end, and no longer a copy.

## Where it ended

Each pair ran one after the other, once, on a machine that others loaded three times over. Trust the counts more than the seconds.

| 4b30377, then 0ebda1e | Seconds | Processor seconds | Peak, MiB | Files read, times |
|---|---|---|---|---|
| `-classic` | 18.2, 14.2 | 374, 261 | 144, 136 | 1.20, 1.04 |
| `-compressed` | 30.0, 21.5 | 520, 387 | 165, 154 | 1.30, 1.06 |
| `-levels` | 22.3, 18.3 | 464, 383 | 143, 135 | 1.11, 1.04 |
| `-times` | 21.5, 19.8 | 435, 380 | 150, 131 | 1.05, 1.03 |
| `-days` | 26.1, 20.9 | 431, 385 | 178, **170** | 1.04, 1.04 |

`-days` is still over 160 MiB; it inflates chunks of 12 MiB. Plain `marrowfield` used 440 processor seconds at first, and 324 and 349 at the end, with peaks of 129 and 135 MiB.
Those two runs came out at 0.87 and 0.93 of their floors, which means nothing: the load had slowed the floors more than the job.

On a quiet AMD machine 4b30377 took 15.3 to 17.1 s (1.54 to 1.80 of its floors), and the code of the middle column 15.0 and 17.0 s (1.65 and 1.49): **no clear gain there.**
Later code was not timed there in this work; [figures-of-0.4.0.md](figures-of-0.4.0.md) has the figure that counts.

[A second attempt](the-main-job-again.md) followed.

**What is left.** The floor for stepping is measured on one core of an idle machine. With all 32 busy, the user's own code, which touches no wind, runs
1.25 times slower here. Sealing, TLS, the page cache and the library have no floor at all, and take the same cores.
