# science-20: an export that is killed as it replaces a store leaves none

- Class: lost data
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_kill_while_a_store_is_replaced_never_loses_both`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** After a kill between two renames, `OUT` was gone, and the next export removed the old store with the remains.

**Cause.** The old store was moved into the draft before the new one took its name.

**Fix.** The two are exchanged in one call. Where the file system cannot do that, two renames remain, since nothing else replaces a folder; but a draft that holds an unreplaced store is never removed, and the next export puts the store back first.

**Cost.** None.
