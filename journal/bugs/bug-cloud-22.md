# cloud-22: a large chunk on a server without ranges pauses its job for ever

- Class: hang or crash
- State: open
- Test: `tests/bugs/cloud-22-large-chunk-without-ranges-pauses-for-ever.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** A server ignores ranges. A Zarr store's first shard has less than 64 MiB, and a later one more. `submit` knows every size, and accepts the job.
It then stays `paused` for ever, since no node will read that shard.

Promises: P329 (from such a server, larger files are refused), P12, P153.

**Cause.** src/platform/real/objects/web_store.cpp, vet() gives this lasting refusal as `unavailable`, and only once the object is read.
Pin::make() does not ask.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
