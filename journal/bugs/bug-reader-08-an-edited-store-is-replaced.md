# reader-08: an export replaces a Zarr store that was edited

- Class: lost data
- State: fixed
- Test: `tests/system/test_export_safety.py`, `test_a_store_with_edited_values_stays_but_a_copy_is_replaced`
- Found by: an independent test (reader)

**How it showed.** Values corrected in place were gone after the next export to that name.

**Cause.** `is_as_exported` looked only at chunks' names.

**Fix.** A chunk counts as ours if it is no newer than `.zmetadata`, or has the zstd checksum that we now write and Zarr's libraries do not. No band may be missing. Times alone would refuse every copied store, and rereading all chunks would take as long as the export.

**Cost.** Four bytes for each chunk. A store of an earlier version that was copied without its times may be refused. An edit goes unnoticed if the store is then copied so that `.zmetadata` comes last.
