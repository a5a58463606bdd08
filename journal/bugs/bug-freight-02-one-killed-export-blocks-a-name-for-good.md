# freight-02: without the right to abort uploads, one interrupted export blocks a name for good

- Class: other promise
- State: fixed
- Test: `tests/system/test_exports_without_a_fence.py::test_a_key_that_may_not_abort_clears_a_killed_export`; `tests/system/test_exports_without_a_fence.py::test_a_key_that_may_not_abort_still_stops_a_stalled_export`
- Found by: an independent test

**How it showed.** A key could list, read, write and delete, which is all that `docs/exports.md` asks for, but not `s3:AbortMultipartUpload`. Exports succeeded until one was interrupted by Ctrl-C.
Every later export to that name then failed with 403, and advised to check the four rights that the key had (P450, P451). 0.16.0 does not have it.
No cloud was tried. In S3's policies, aborting is an action of its own. Google has separate rights for all multipart uploads, and only a 501 leads to plain writes.

**Cause.** `BucketDraft::take_turn` (src/export/bucket_draft.cpp) must abort a lower draft's uploads. Nothing asks for that right, or tries it before the bytes are sent. Removing the draft by hand frees the name, but invites freight-01.

**Fix.** If aborting is denied, the upload's first part is replaced by an empty one, which needs only the right to write. A late completion then names a part that is gone, so the fence holds. Plain objects would have had no fence, and would not have cleared what another key left. A key that may not begin uploads does write plain objects.

**Cost.** The emptied uploads stay listed until a bucket rule removes them.
