# What to pin of a Zarr store

A NetCDF file is one object, with one size and stamp. A Zarr array is thousands, and one that is absent means "all fill values". So a lost chunk would
end particles as `missing_data`, or with a fill value of 0 would becalm them, in a job that is `done`. These choices rest on reasoning and tests, not on timings.

| Option | Why not |
|---|---|
| Refuse any absent chunk | zarr-python leaves out chunks of fill values by default, so sound stores with land or calm would be refused. |
| Pin only the metadata | It sees neither a lost chunk nor a rewritten one. |
| Refuse what is newer than `submit` | An ETag has no order, and a restored file may be older. |
| One hash for each group of chunks | A node reads about one chunk of a group, and would have to ask about all. |
| Each object's size and stamp | 800 MB at the target, and a job may have 6 MiB. |

**We keep what fits in 2 MiB.** Which objects are absent is always kept, as ranges. With up to 130,000 objects, each also has its exact pin, and a read is one request.
With up to 2 million, each has one byte of a hash, which misses one change in 256. Those tiers are for files alone, which also show a change by their time.
At first URLs had them too, and a rewritten object could go unnoticed. Such a store is now refused.
A hash of all sizes and stamps goes into the dataset's identity in every case, so that no cache serves an earlier store.

Public stores span decades, so a large array is pinned only for the run's times. A read outside them is an error: we could not tell a lost chunk there from an empty one.

The consolidated metadata can be stale, so arrays that we read are taken from their own documents.
