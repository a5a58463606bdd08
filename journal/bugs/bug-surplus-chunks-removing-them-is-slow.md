# surplus-chunks: replacing a large store in a bucket with a small one is slow

- Class: other promise
- State: open
- Test: `tests/system/test_exports_without_a_fence.py::test_a_chunk_that_is_no_longer_needed_takes_four_requests_at_most` (expected to fail)
- Found by: an independent test

**How it showed.** Replacing a store of 3,000 chunks with a small one took 11.3 s, against 1.7 s in 0.16.0.

**Cause.** Each name that the new store lacks takes six requests instead of one. It is overwritten with the export's note, and deleted on condition that it holds that, so that a late deletion cannot hit a later store: see [the design](../exports-by-uncompleted-uploads.md).

**What might mend it.** The listing's ETag could spare the first request, and the completion's the fifth. No way is known to fence a deletion with fewer than the other four.
