# science-30: on NFS, an export that is killed as it replaces a store leaves none

- Class: other promise
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_kill_leaves_a_whole_store_where_folders_cannot_be_exchanged`
- Found by: a developer, following a lead of the review of science-20

**How it showed.** Where two folders cannot be exchanged, a kill between the two renames left no `OUT` until the next export put it back.

**Cause.** No one call replaces a folder there, and a killed process cannot undo its first rename.

**Fix.** Before the renames the export starts a child, in a process group of its own, that waits for a pipe to close and then renames the earlier store back. That does nothing once the new one is in place. If the child dies too, as with its machine, the store is whole in the draft, as before. No order of renames can close that gap.

**Cost.** A `fork` for each store that is replaced on such a file system.
