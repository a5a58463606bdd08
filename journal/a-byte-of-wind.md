# What a byte of wind costs, and slabs that follow the bricks

**The problem.** Getting wind from its source to a brick is most of a sparse job, and `member` read 86.4 GB for a limit of 85.
All figures are of scaled jobs, on four cores of a machine with a load of about 100. Bytes and requests are exact. Processor seconds vary by a fifth, so rivals also ran at the same time.

## Where the time goes

`slice --members 4 --unequal --hours 24 --nodes 8 --threads 2 --field-gib 4`, with 200,000 parcels a member, reads 7.4 GB in 95,000 requests. One profile of its 41 processor seconds, roughly sorted:

| | Seconds | The floor |
|---|---|---|
| Requests: libcurl, its heap and its system calls | 8 | 40 µs each in a bare loop, or 3.8 s. The archive took 7 s more. |
| Fresh pages, for 4 GiB | 6 | 0.4 to 0.9 ns a byte on small pages. Huge ones took 0.09 if the host had them already, and else 1.5. |
| Copies: socket, libcurl, scratch, slab, frame, brick | 5 | Two passes through cold memory and one from the socket: 3 s |
| Sending halos | 2 | |
| Bookkeeping on the event loop | 3 | |

No one of these dominates, and we did not come near the sum of the floors.

## Where the bytes went

A log of the archive's requests showed under 0.5% read twice, and nothing beyond the job's end. Not reading ahead for bricks with under eight parcels saved 0.1%, and cost a third more requests.
The excess was at the plume's edges. Slabs ended anywhere, so a brick took rows that it did not need. And each node read 64 KiB of each file's head, which is 0.8 GB on 102 nodes.

**Plain files are now cut where bricks end.** The three rows that two bricks share are one slab, the thirteen between are another, and likewise the levels. A head takes 4 KiB.
The neighbour's owner often asks for the shared rows first, which made requests of three rows. So a read takes along those rows of its tile that were in demand a snapshot earlier.

| | GB read | GB sent | Thousands of requests |
|---|---|---|---|
| The job above: before | 7.9 | 3.6 | 99 |
| Slabs that follow the bricks | 7.3 | 2.6 | 116 |
| And rows in demand come along | 7.4 | 2.6 | 95 |
| `member --hours 24`, a million parcels, 16 nodes: before; after | 14.54; 14.01 | 2.3; 2.2 | 50; 32 |
| `member`, 300,000 parcels, 8 nodes: before; after | 74.5; 72.3 | | 319; 245 |

In the last row the readers were held fixed, as in 0.10.0. Where they followed the tiles that cuts deal (9ec6f3f4), the job read 94 and 101 GB.

An early snapshot of `slice` is read to 17.7%, for 20.3%. Side by side, half of the job above took 6% less processor time than with 0.10.0, which includes a new heap.
What is left at the edges is the bricks' own size. A halo of two rows or more takes the thirteen beyond it too: the cut depends on the files alone, so that jobs with different steps share their slabs.

## What gained nothing

| | |
|---|---|
| Tiles of 64×6 for 32×12 | Two fifths fewer requests, but 60% more sent. No change in time. |
| Batches of 1 MiB for 384 KiB; six reading threads for 128; own pages for slabs from 24 KiB | Within the noise |
| Keeping libcurl's options between requests | Within the noise, in a bare loop |
| Keeping spare pages while the cache has room, which we kept | Each new slab used to free the scratch that the next request mapped again. The gain did not show beside the first touches. |

## Leads

- Tiles of 64×12 for 32×24 took a scaled `slice --even` from 17.7 to 16.8 processor seconds, with a third fewer requests and hops. They were not tried on a plume.
- A client that pipelines its requests, and receives into the slab, would save most of the first row. libcurl does neither, and one of our own would serve only plain HTTP.
- Reusing dead slabs before the cache is full would save 1 to 3% of a long job, by the figures above. But lost particles and later jobs find their wind there.
- Reading ahead into slabs only, and making bricks later, would touch about a fifth less of the bricks' memory.

## Finer rules, as of 0.11.0

A slab is 128 to 256 KiB of a file, or 2 MiB from a bucket, in whole compressed pieces. A node asks for a row of bricks at a time.
A reader holds back askers that run far ahead, but waits for none that has stood still for two seconds.
