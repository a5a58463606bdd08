# link-09: a grid with a zeroed bin was replaced unasked

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_folders_and_buckets_keep_an_edited_store`
- Found by: an independent test of 0.16.0

**How it showed.** zarr-python removes a chunk that becomes all zeros. The store then passed for unchanged.

**Cause.** Only the chunks along the first dimension were looked for.

**Fix.** The chunks of all dimensions are worked out from `.zmetadata`. The check of a new store, before it is published, had the same gap, and uses the same list.

**Cost.** None.
