# freight-01: a woken export writes its chunks over a later store

- Class: wrong answer
- State: fixed in part: open for a batch under way, if the earlier bytes are put back or the server takes no conditions
- Test: `tests/system/test_exports_without_a_fence.py::test_a_woken_export_leaves_a_store_that_was_put_in_its_place`; `tests/system/test_exports_without_a_fence.py::test_a_woken_export_leaves_the_earlier_store_that_was_put_back` (expected to fail)
- Found by: an independent test

**How it showed.** An export to a bucket was paused while its chunks appeared. Its user removed what it had left, `a.zarr*`, and exported another job there, with exit 0. The first then woke, and exited 1.
The store opened with `tidewright_complete = 1`, the second job's digest, and the first job's values in thousands of cells (P375, P61, P5).
The same befell a store that the user copied there after removing only `a.zarr/`, though the first export had no `--overwrite` (P452).
It shows on a mock and on SeaweedFS, which both heed conditions. 0.16.0 does not have it: its chunks had `If-None-Match`.

**Cause.** `Publication::write_chunks` (src/export/bucket_store.cpp) completes every chunk with no condition, and with no look at its turn. The only fence is a later export's abort. That needs the receipts, and a writer that knows of them.

**Fix.** Every write, a chunk's too, has a condition: that the name is free, or, if the checked listing had it, that it has the version just read. The turn and the claim are checked between reading a batch's versions and writing it. A second listing after the claim finds a store that came since the check.

**What remains.** If a user removes a paused export's draft, or copies a store in by hand, nothing aborts its uploads, and only the conditions stop the batch of up to 256 objects that was under way. They are true again if the store that `--overwrite` was replacing is put back with the same bytes. Cloud Storage takes no conditions on multipart uploads, and some servers ignore them. The woken export exits 1 in each case.

**Why no fix is possible on S3.** A request that replaces an object may be delayed after its client's last check. The server alone then decides, and its only conditions are on the ETag, a hash of the bytes. If the same bytes were put back, it cannot tell that from their never having left.
To swap each object for a unique note first only makes that note the late request. Only an abort stops it, and a user who copies by hand sends none.
Cloud Storage's generations do differ, so there plain conditional writes would mend it, at the price of passing every chunk through the client again. That was not built, since the service could not be tried.

**Cost.** One more listing, three requests for each 256 chunks, and one for each chunk that is replaced. Not timed.
