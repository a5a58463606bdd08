# Wind in vectors, and bricks that are woven when a step needs them

**The problem.** A byte of wind took 4.4 to 6.5 ns of processor time and was copied six or seven times. A bare loop from the socket to a tile takes 0.36.

Figures are ns for each byte read, from `perf`'s samples of `bench/member/run PROGRAM slice --even --nodes 2 --threads 2`. They are single runs of 12 or 24 hours on four cores of an AMD EPYC with AVX-512.
The machine had a load of 15 to 120, and fresh pages alone varied fourfold between runs. So trust the rows of our own code more than the sums.

| | 0.14.0 | Vectors | And weaving, and pages used again | The floor |
|---|---|---|---|---|
| Swapping, unpacking and checking | 1.19 | 0.13 | 0.13 | 0.05, as one pass |
| Copies on reading threads: socket, libcurl, slab, and pasting | 0.55 | 0.53 | 0.26 | 0.08 |
| Making the brick on a stepping thread | 0.10, and its copy | | 0.34 | 0.11, by `memcpy` of a brick's 1.4 bytes |
| The kernel on reading threads: pages, sockets and wake-ups | 3.5 | 3.5 | 1.5 | 0.3 |
| **All on reading threads** | **6.3** | **5.0** | **2.6** | |

The third column no longer has the bricks' fresh pages on its reading threads. They moved to the stepping threads, where they took 1.0 in that run. They are paid once in a job, so five days pay a fifth of that.

A later comparison, in turn, of 24 hours. It adds up the reading threads, the wind's code on other threads, and the bricks' fresh pages, and leaves out sending.

| ns a byte | 0.14.0 | Now | Of which the bricks' fresh pages |
|---|---|---|---|
| `--even` | 5.8 | 4.4 | 1.0 |
| A plume, twice | 6.1, 7.7 | 5.9, 5.9 | 1.2, 1.5 |

So a short job gains only a quarter, and a plume less. About half of what is left is fresh pages, so an even job of five days should take about 2.7; that was not measured. **That is still seven times the bare loop,** mostly in requests: see below.

## What was done

**Vectors.** Each pass over stored numbers is in `dataset/number_loops.hpp`. Two scans for large winds became one for the largest magnitude, and only slabs with a wind over 90 m/s are looked at again.
GRIB is decoded into its slab, where it was zeroed, decoded and copied. Complex packing makes integers, and scales them afterwards in vectors.

| `bench/compressed`, an eighth of its size: ns for each decoded byte | Before | After |
|---|---|---|
| Checking values, in every format | 0.7 to 0.9 | 0.06 |
| Unshuffling, with the first write to a cold slab | 0.23 | 0.17 |
| Complex packing | 0.97 | 0.80 |
| Inflating, and CCSDS, which are unchanged | 1.4 to 1.8; 1.0 | |

The whole of that benchmark, once each in turn on four busy cores, took these processor seconds. They include other gains in stepping. The aim of 1.5 times is met by none at this size, where helpers' start and records weigh more.

| | `grib-simple` | `grib-ccsds` | `grib-complex` | `netcdf-levels` | `zarr-snapshots` |
|---|---|---|---|---|---|
| 0.13.0 | 29.3 | 31.8 | 32.1 | 32.5 | 30.4 |
| Now | 25.1 | 27.6 | 21.8 | 25.8 | 23.3 |

**Weaving.** Parts used to be pasted into a brick as they came, and the first step interleaved it: two passes through cold memory, and a hand-over to another thread.
Parts now stay in their slabs and frames, and the first step writes the brick in one pass. The step then finds it in the cache, and a brick that was fetched in vain is never written.

Kept parts pin memory, so there are two ways out. Frames may take only the room that bricks have not touched. And if the slab cache finds pinned slabs in its way, all that is kept is pasted or woven at once, and nothing is kept for two seconds.
Rings, folds, sheets and components that are cut differently are pasted as before.

| Weaving cold bricks of 123 × 35 × 15, in a loop of its own with AVX2 | ns for each byte written |
|---|---|
| With no prefetching | 0.34 |
| **Three rows ahead;** six; twelve | **0.23;** 0.22; 0.23 |
| And prefetching the brick too | 0.21 |
| `memcpy` | 0.08 |

**Pages.** `madvise` and `munmap` took 40% of the reading threads' time, since a cache of 8 GiB was filled before any page was used again. Slabs that all askers have passed by a leg and two snapshots now go at once.
Lost particles go back no further than that. If a dropped snapshot is read again, dropping ends, and caches under 128 MiB never drop.

## What lost

| | Why |
|---|---|
| Sampling [tiles in place](tiles-crowds-and-the-roll-call.md), which was the plan | Not built. It would save the slab and part of the halos: about 0.3 ns of 2.7, by arithmetic. But slabs are what jobs and neighbours share, and what the checks of values judge, and every sampler would need strides. |
| Streaming stores | Not tried. The step that follows would miss on every line. |
| Huge pages for slabs | Taking 1 GiB cost 0.57 to 2.35 ns a byte, and 0.39 to 1.12 on small pages. This machine's host takes back free huge pages. |
| Tiles of 64 rows × 12 levels, for 32 × 24, from a web server | Fewer requests, and 15 to 40% more sent. Reading took 2.88 ns for 2.91, and the job 53.1 processor seconds for 52.9. |

## Wrong guesses

- We expected copies to matter most. Fresh pages cost more than all the copies together.
- We first stopped keeping parts whenever the cache evicted a slab that an asker might still want. Occasional askers leave such claims for 20 s, so large clusters would never have woven.

## Left

- **A request costs about 1.2 ns a byte** at its usual 120 kB, half in the kernel and half in libcurl and its heap. A plume's requests are half as large. Only pipelining would cure that, which libcurl does not do.
- An ensemble with 1 GiB a node still touches all of it: bricks are kept for three or four snapshots behind, and slabs of a member that has ended stay until they are evicted.
- Whole levels are cut, encrypted and sent to the owners of their rows, for about 0.7 ns a byte.
