# no-condition: late writes to a server that ignores conditions

- Class: wrong answer
- State: fixed in part: chunks of nodes and clients. Open for a late deletion, and for files
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_late_deletion_on_a_server_that_ignores_conditions` (expected to fail); `tests/system/test_export_to_buckets.py::test_a_late_writer_changes_no_later_export`
- Found by: a reading of the design in 0.16.0

**How it showed.** On a mock that ignores `If-None-Match`, a paused node's chunk landed in the next export.

**Cause.** The condition was the only guard.

**Fix.** No write of a store needs a condition now: see [the design](../exports-by-uncompleted-uploads.md). Two cases remain on such a server. An export deletes the names that its store lacks, and if one deletion is delayed past a whole later export that has that name, it leaves a hole. And two files that are finished within one round trip may both be reported as written. S3 offers no way to cancel a plain `DELETE` or `PUT` but a condition. Never deleting would leave arrays that readers trip over.

**Why no fix is possible.** Such a server applies a `DELETE` whenever it arrives, and a later export cannot learn whether one is still on its way from a client that seems dead. Zarr fixes the names, so the later store cannot avoid them.
It could only wait for ever, or the earlier export could delete nothing. But a dropped array's `.zarray` must go, or readers that list the store show its old values as part of the new result.
Two files are the same case with `PUT`: without a condition, each writer's last look can come before the other's write.

**Cost.** See the design.
