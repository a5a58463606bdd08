# Requests are sized by what a store charges

**The problem.** A request was for one tile's rows on one level, 50 kB on a small grid, unless the URL began with `s3://` or `gs://`. Then it was 2 MiB.
A limit of 500 requests a second cost the first kind 3.3 times, and a plume read 2.9 times its bytes with the second.

All runs are of the main job on 480 × 241 × 32, through `bench/member/store.cpp` with replies after 30 to 100 ms, and their digests were checked. Each is one run, on three cores of a machine with a load of 50 to 110 on 32.
The store and the archive ran on those cores too. *Kept* is the share of the store's bandwidth after `submit`, counting each byte once.

## The options

A larger request has other tiles' rows in it. So it must serve several nodes, or be wasted.

| | Verdict |
|---|---|
| `submit` probes the store, and chooses the slabs | A limit shows only under the whole cluster's load. And two jobs that chose differently would not share a disk cache. |
| The coordinator switches to readers of whole levels | The disk caches would fill at nodes where the next job does not look. |
| Ranges go to a node for their region, which joins those that wait together (c0fc4573) | Built. Nodes are up to twenty snapshots apart, so few ranges meet, and the gaps that it read were read again. With 500 a second it took 52 s, or 44 with fixed readers, for 81. |
| **That node reads a block around the range, and keeps the rest for who comes next** | Chosen: 28 to 31 s. |

It lies under the disk cache and the checksums, and knows no format. Nodes agree on nothing, and whatever goes wrong ends in a request of the reader's own.

- **A limit is seen** when a fifth of the requests are refused, or six replies in a row wait 100 ms more than twice the quickest, and longer than their bytes take. It then holds for a minute.
- **A block** is what one stream brings in twice a request's wait. That falls as streams slow each other down, so it settles where both of the store's limits bind.
  With the quickest wait in place of the usual one, blocks stayed near 150 kB and two thirds of the bandwidth was used.
- **The start must be slow.** Sixteen nodes opened over a thousand requests before any had a reply. At 150 a second those timed out and were sent again, and the job paused. A first window of eight, with the change above, took it from 62 s to 39.
- **Both ends must see the limit.** On crowded cores five nodes of sixteen took a stall for one, and the others read their blocks again: 3.4 GB in 38 s. With a block only where the joiner sees it too, 2.2 GB in 29 s, though only one node erred in that run.
- **A 503 with no reason** counts as throttling if the server has served us within 3 s.
- **Nodes send a late request again,** as `submit` did. With one reply in 500 late by 5 s, a job of 6.4 s took 6.7. Before, one of 7.3 took 13.1.

libcurl's "pretransfer" time can be taken after the request has gone. We guess that a starved thread once saw a wait of nothing, and took the store for a near one from then on. Waits now count from the connection.

## The figures

| 8 nodes, 40 MB/s | The better of 0.15.0's two, s | Now, s | Kept |
|---|---|---|---|
| A plume, 60 hours | 21.0 | 19.0 | 99% |
| Even, 24 hours | 30.2 as a bucket, with the limit below | 24.8 | 98% |
| Even, 200 requests a second, which queue | 30.2 | 32.2, 32.4 | 90% |
| The same, refused with a bare 503 | Not run; no less than that | 30.8, 30.5 | 95% |

| 16 nodes, 100 MB/s | 0.15.0, `http://` | 0.15.0, `s3://` | Now | Kept |
|---|---|---|---|---|
| A plume, 120 hours | 33.3 | 46.5 | 31 to 33 | 49% |
| Even, 48 hours | 39.3 | 24.9 | 29.5 | 69% |
| Even, 500 a second, which queue | 81.1 | 24.5 | 28.5, 30.6 | 81, 75% |
| The same, refused with a bare 503 | 131, at times paused | | 34.2, 34.0 | 67% |

**The second table misses 90%, and in its last rows the fifth too.** Those runs were bound by the three cores: each took 65 to 80 processor seconds, and nodes were called slow 5 to 27 times. They were not repeated on free cores.

## Strips, after an independent review

A far bucket with no limit was the worst case: no limit is seen, so nothing was joined. Tiles are dealt in turn by rows, so a node's ranges have no neighbours of its own.
These runs had six cores, with a load of 80 to 140 on 32. Times vary by a third, and digests agreed. About 720 of the new requests are `submit`'s, which 0.15.0 had remembered.

| Seconds; requests; GB read | 0.15.0 | Tiles | Strips |
|---|---|---|---|
| No limit, 6 nodes, even, 24 hours | 3.2 to 3.5; 781; 1.17 | 6.0 to 6.3; 18,000; 0.99 | 4.5 to 6.1; 4,400 to 5,500; 0.99 |
| The same for 96 hours | 8.6, 9.7; 2,900; 4.4 | 22.6; 78,000; 4.0 | 15 to 20; 23,000 to 35,000; 4.0 |
| A plume, 48 hours | 3.5; 1,200; 1.7 | | 4.6; 6,400; 0.57 |
| 100 MB/s, 16 nodes, even | 24.1; 2,000; 2.27 | 29.5, above | 22.5; 9,900; 2.0 |
| 40 MB/s, 8 nodes, a plume | | 20.2; 14,000; 0.72 | 19.6; 5,800; 0.71 |
| Even | | 26.9; 19,000; 0.99 | 26.3; 5,800; 0.99 |
| Even, 200 requests a second | | 32.9; 4,500; 1.14 | 31.2; 3,300; 1.16 |

| | Verdict |
|---|---|
| Join whenever the store is far | Two conditions changed, and not kept. It took 1,600 requests, but 6.6 to 7.0 s, as much processor time, and 15 to 25% more bytes. |
| **In a bucket, one node reads the rows of many small tiles on a few levels** | Chosen. It reads only slabs that are or lately were asked for, and depends on the files and tiles alone, so caches stay warm. Nodes send each other twice as much, a little more than in 0.15.0. |
| And expects a slab for 24 snapshots, not 4 (be532c6a) | Half the requests in 96 hours, but 11% more bytes, and no clear gain in time. |

A tile with 128 KiB or more on a level is still read by its owner. So the true grid is not affected: two hours of a plume there averaged 260 kB a request, and sent a twelfth of what they read.

**With no limit at all, we still miss the fifth: by 1.4 times in a day, and twice in four.** Those took 45 to 59 processor seconds, for 25 to 29 in 0.15.0 and 69 with tiles. No function stands out, and joining saved none of it.
So we guess that the many small slabs and parts cost it, and not their requests. Whole levels for jobs that fill the field might end it, but read 15% more and share no cache with a plume. That was not tried.

`reference` had slowed too: one trajectory took 7.2 s for three hours, and 3.4 in 0.15.0. Its threads waited for the same slabs. With each slab's first part ahead of the others it takes 3.8.

The review found no wrong result or hang. It paused two joiners in turn under queues and refusals, with classic NetCDF, GRIB and sharded Zarr, and rewrote NetCDF and Zarr files while an owner was away and again after it had borrowed.
It read the threads' hand-overs, and found no race. **The least field memory is slow under a limit:** with 16 MiB and 200 requests a second, a job took 14 s with strips and 19 with tiles, for 5 and 6 with 32 MiB.
With 100 a second and two pauses, one was half done after 107 s, and was stopped unchecked.

## What stands in the way

- **Small requests cost processor time.** Before strips, where a bucket had no limit at all, six nodes took 6.2 s for 3.8, and 10.4 processor seconds for 6.9; with no latency either, 3.1 s for 2.3. They are billed, too.
- Finding a queue takes about 2 s of a job, at a fifth of the bandwidth.
- A server with few workers makes requests queue for its bytes, and a cache before a store makes most replies look late. Blocks are bounded for the first, and three requests stay open for the second. Neither was tried.
- Whole objects, such as Zarr's chunks, cannot be joined. They only back off, as before.
