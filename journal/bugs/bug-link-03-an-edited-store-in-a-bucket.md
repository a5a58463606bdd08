# link-03: an edited store in a bucket was replaced

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_folders_and_buckets_keep_an_edited_store`
- Found by: an independent test of 0.16.0

**How it showed.** `--overwrite` replaced a store whose values or attributes a user had edited. A folder with the same edits was refused.

**Cause.** Buckets had a rule of their own, which compared only names.

**Fix.** Both go by `is_as_exported()` in `exported_store.cpp`. It no longer trusts a chunk for being older than `.zmetadata`, since a copy of an edited store may have any times. Only stores from before 0.13.0, which have no checksums, still go by times.

**Cost.** Replacing a store reads five bytes of each chunk: in a bucket one request each, once for each command.
