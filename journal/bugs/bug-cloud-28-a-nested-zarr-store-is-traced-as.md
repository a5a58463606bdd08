# cloud-28: a nested Zarr store is traced as all fill

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_a_nested_store_that_does_not_say_so_is_not_all_fill`
- Found by: an independent test (cloud, as a lead)

**How it showed.** Chunks lay in folders, and `.zarray` had no `dimension_separator`.

**Cause.** Every chunk seemed never to have been written.

**Fix.** If an array has no chunk at all, up to 16 are sought in folders. If one is found, the refusal gives the line to add.

**Cost.** Those look-ups, and that refusal.
