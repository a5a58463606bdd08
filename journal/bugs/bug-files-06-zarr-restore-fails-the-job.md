# files-06: restoring a Zarr store fails its job

- Class: other promise
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_zarr_store_that_is_being_put_back_pauses_the_job`, `Zarr.ADocumentThatIsOnItsWayBackIsAway`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A job failed for good if a node looked while `.zattrs` was missing, or `.zarray` was still empty.

**Cause.** Documents are looked up afresh. A missing one passed for `{}`, and a short one for damage. The chunks of a mesh in Zarr were not pinned at all, so a missing one passed for a changed mesh.

**Fix.** In a pinned store, a document that is missing or cannot be parsed pauses the job. Only a whole one that differs fails it. A mesh's arrays are pinned as the wind's are.

**Cost.** A document that stays damaged pauses the job, with the reason, where it failed it. A mesh's pins add up to 16 KiB for each array to a job.

**Review.** An independent review tried excuses in JSON in place of the documents; see files-14.
