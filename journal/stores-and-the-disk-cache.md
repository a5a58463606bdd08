# Stores block, and the disk cache keeps ranges

**A store is a blocking call on a pool of threads.** libcurl's multi interface needs no threads, but a format must read an index before it knows the next
range, and would have to be written in callbacks. 128 waiting threads cost little. They start only when work finds none idle, so a node on formulas has none.

**A response is judged by its own ETag and Content-Range, and not by `If-Match`.** An independent review found servers that ignore that header, and that answer
a range with 200. Our own misbehaving server then found a hole: a page of excuses with status 200 was pinned as a Zarr store's metadata, and the job failed
as damaged when it should have paused. A web page is now never an object.

**A file that differs may be on its way back.** Pausing for ever would hide a real change, and failing at once killed jobs during `cp -p`. So a node waits until
it has seen the file stand still: 30 s if it is short, and 3 s if only its time is wrong. It goes by its own sightings, since a file server's clock may be far off.

**A hung read cannot be cancelled**, so it keeps its thread and stops counting against the others. It has hung when no read of its job has ended for 8 s.
A limit on each read alone would take a saturated filesystem, which is the target's usual state, for a hung one, and add to its load.

## The disk cache

| Keep | For | Against |
|---|---|---|
| Decoded slabs | No decoding, and an exact key | 2.2 times the disk on our deflated winds, and more on packed ones |
| Fixed blocks of each object | A simple index | The first job reads more than it needs |
| **The ranges that were read** | As small as the source; holds the indexes too; knows no format | A read may span several ranges |

Eviction rests on reasoning, and on unit tests. For a scan of 1.2 times the cache, least recently used gets no hits. Random eviction gets about 70%, but new winds
then push out their own beginning. So a job evicts only what earlier jobs used. Within one earlier job the end goes first: evicting its beginning would start a chain,
in which each miss throws out what is wanted next.

`bench/reading cache` has 16 nodes, and a source of 50 MB/s. One run, on a loaded machine:

| | Share of the files read from the source | Seconds, with `submit` |
|---|---|---|
| The first job | 1.02 | 24.2 |
| A second | 0 | 1.4 |
| After one node is lost | 0.056 (0.092 in another run) | 1.9 |

**Fresh seeds reach new places.** Three repeats of `slice` with 200,000 parcels read 0.6, 0.7 and 3.6% from the source, and took 5 to 7 s for 9 to 13. In the archive's log of a fourth, with 1.9%, the nodes had read next to nothing twice.
A lone parcel at the plume's edge takes a whole row of bricks, and `submit` reads 15 MB. A job that fills its box read nothing but what `submit` did.
The first job could read a margin of one brick, but that is over a third more, to spare a few per cent. We did not build it.

## What counts as absent

`submit` takes something for absent only if its store says so for certain. It refuses a folder that cannot be listed, a dangling link, an index page that is cut short, and a redirect to another name.
