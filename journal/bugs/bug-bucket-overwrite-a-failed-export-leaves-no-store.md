# bucket-overwrite: a failed export to a bucket left no store

- Class: other promise
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_the_earlier_store_stays_until_all_bytes_are_in_the_bucket`
- Found by: the promise check of 0.16.0

**How it showed.** With `--overwrite` the earlier store went first, so any failure left none. Two exports that overlapped could both fail.

**Cause.** Chunks were written in place.

**Fix.** See [the design](../exports-by-uncompleted-uploads.md). The earlier store stays until all of the new one's bytes are in the bucket. Of exports that overlap, a later one never gives way to an earlier one's late requests.

**Cost.** A failure during the swap itself still leaves a store that does not open, since no bucket changes two objects at once.
