# One path for every format, and the size of a slab

*The sizes of slabs have changed: see [a byte of wind](a-byte-of-wind.md). The one path holds.*

**The problem.** Version 0.3.0 read NetCDF alone, through its library, under one lock, and opened the file for each read: 0.25 GB/s a node on compressed files.
CF's rules were written against that library.

**A format only lists arrays and locates pieces** (`Container`). CF's rules, unpacking, slabs and decoding are shared. GRIB fits by posing as arrays with
CF coordinates. The other way, a describer for each format, would have had the misreadings of `trusting-wind-files.md` to mend three times.

**Measured** by `bench/formats/run`, from the page cache, on a shared machine with a load of 25 on 32 cores. Three runs each.

| 1.2 GB of floats, 8 threads | GB/s |
|---|---|
| NetCDF, shuffle and deflate | 8.9-9.7; with a load of 45, 4.9-5.8 |
| NetCDF, classic | 16-18, with a load of 45 |
| Zarr 2, blosc, chunks of 25 MB | 6.2-6.7 |
| Zarr 3, zstd, shards | 6.6-7.2 |
| GRIB 2, simple | 1.1-1.5 |

GRIB is held back by its index, which this benchmark makes for one file at a time.

**A whole node gains much less than its decoder.** Two nodes of four threads, a member each, 2.5 GB of floats each, alternately: 0.3.0 took 6.1 and 6.0 s, and this
1.6 and 2.1 s, with the same digest. When they share one member, inflating is under a fifth of their processor time. The rest is encrypting, copying and fresh pages.

[reading.md](figures-of-0.4.0.md#reading-winds) has the times of `submit`. Our first GRIB files flattered us, since their headers differed only in the date, and ecCodes saw each once.
A forecast's differ in their step and member, and take 14 times as long. We could mask those two as we do the date, but that is more parsing of our own, for a cost that is paid once.
The target as GRIB has 29 million messages, which would take over an hour at that rate.

A remote GRIB file costs a request for each message, since only a message says where the next begins. So up to 16 parts of a file are scanned at once, each from
what looks like a message, and a part counts only if the one before leads to it. That took 128 files from 9.7 to 5.5 s, and matters more for long ones.
But each node that opens the file pays for the search: four nodes read hourly files 1.46 times, or 1.50 with CCSDS. So parts now begin where a message would if all had one size,
and are longer if sizes differ: 1.03 and 1.16.

**GRIB that is split by level is joined inside the format,** as `cat` would, so CF's rules and the supply still see one file for a snapshot. A level in each `Stretch` would serve NetCDF
too, but a single model level is no column, and every check of levels would have had two forms. Which files belong together shows only in their headers.
So `submit` looks for that only once the files have been refused alone, as split ones always are: they are scanned twice, and others once.

**Slabs are as small as a request is worth.** They were 2 MiB of whole levels, and the planner cut them into bands when memory was short. But a plume needs few
rows of few levels, whatever the memory. Now a plain file always goes in bands of 64 KiB by four levels. From a URL a request costs as much as 4 MB of data,
so there a slab is one range of 2 MiB. These sizes are reasoned, not tuned. The first 12 hours of the uneven fleet job, with 500,000 parcels on 4 nodes,
read 29% of the files. With bricks of 16 cells a side it is 23%.

**Large pieces.** libdeflate needs a whole piece in memory, so a piece that does not fit goes through zlib or zstd as a stream, and only the wanted
bytes are kept. It runs to the end even so, because the checksum is there. Blosc's blocks stand alone, and we hand the library one at a time. Spilling
decoded pieces to disk would save decoding them again, and was not built.

## What is read together, in 0.11.0

| Stored as | What is read together |
|---|---|
| Plain values | A dozen rows or more, on each of a few levels; from `s3://`, 2 MiB |
| Compressed chunks, or messages | Whole ones, joined with small neighbours |
| Blosc chunks of over 16 MiB | 8 MiB of their blocks |

A node has up to 128 requests in flight for each job from URLs, but only about two for each thread from files, or from a server that answers at once.
A request to a web server is for a chunk, or the rows of one level that a node needs.
