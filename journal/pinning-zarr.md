# What to pin of a Zarr store

A NetCDF file is one object, with one size and stamp. A Zarr array is thousands, and one that is absent means "all fill values". So a lost chunk would
end particles as `missing_data`, or with a fill value of 0 would becalm them, in a job that is `done`. These choices rest on reasoning and tests, not on timings.

| Option | Why not |
|---|---|
| Refuse any absent chunk | zarr-python leaves out chunks of fill values by default, so sound stores with land or calm would be refused. |
| Pin only the metadata | It sees neither a lost chunk nor a rewritten one. |
| Refuse what is newer than `submit` | An ETag has no order. A restored file may be older, and S3 dates an upload in parts by its start. |
| A byte of a hash for each object | It misses one change in 256, and 50 million do not fit. |
| Each object's size and stamp | 800 MB at the target, and a job may have 6 MiB. |

**We keep what fits in 2 MiB.** With up to 130,000 objects, each has its exact pin, and a read is one request. Beyond that, neighbours share a hash of 52 bits
and a count of how many are absent. The count tells a loss, which pauses the job, from a change, which fails it.

**A wrong guess: that groups cost too much,** since a node reads about one chunk of a group and must ask about all. So at first we kept a byte for each object, and then
refused large stores at URLs. But the target's groups have 260 objects, and keys that differ only in their last indices are one listing of S3: a request or two and about
100 kB, before a chunk of 2 MB. A plain web server cannot list, but its groups are small wherever `submit`, which asks about every object, is bearable.
The same listings let `submit` ask for many prefixes at once, where it read one long listing into memory.

A hash of all sizes and stamps goes into the dataset's identity in every case, so that no cache serves an earlier store.

Public stores span decades, so a large array is pinned only for the run's times. A read outside them is an error: we could not tell a lost chunk there from an empty one.

The consolidated metadata can be stale, so arrays that we read are taken from their own documents.
