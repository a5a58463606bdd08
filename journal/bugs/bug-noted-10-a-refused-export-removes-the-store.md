# noted-10: a refused export removed the earlier store

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_refused_flux_map_writes_nothing`
- Found by: an independent test of 0.16.0

**How it showed.** An export to a bucket cleared the earlier store, and then refused its flux map.

**Cause.** The store was cleared as the draft began.

**Fix.** Beginning a draft only lists. The destination changes only once the whole export is in the bucket.

**Cost.** None.
