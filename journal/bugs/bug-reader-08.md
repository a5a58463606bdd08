# reader-08: an export replaces a Zarr export whose values were edited

- Class: lost data
- State: open
- Test: `tests/bugs/reader-08-an-export-replaces-a-store-that-was-edited.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A user corrects values in a Zarr export, with zarr's mode "r+" or xarray's `region=`. The next export to that name silently replaces the store,
and the edits are gone. A store to which a variable was added is refused. The edited chunks are newer than the rest of the store, and no longer
have its `tidewright_digest`.

Promises: P272 ("It replaces no folder but an unchanged earlier export"), P63. It is the rest of science-23.

**Cause.** src/export/zarr_store.cpp, is_as_exported(), looks at no chunk's bytes or time.

**Fix.** None yet. The plan is to compare each written path with the job's inputs, and an old store with its digest.
