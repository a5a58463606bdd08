# queue-01: `move` parts seeds from their deed

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/moving_test.cpp`, `MovedSeeds.AreKeptThoughTheFirstThreeFoldersAreLate`
- Found by: reading, and then the simulator

**How it showed.** Seven folders were moved to five nodes. The fourth and fifth got both copies of an open job's seeds, and ran for eleven minutes without the first three. Both copies were erased.

**Cause.** `regroup` gave a deed to the first three folders, and to those that had the job already, but not to those that were about to get its files. Seeds without a deed pass for an upload that was given up.

**Fix.** The takers are chosen first, and get the deeds before any file. A folder that has only seeds now counts as having the job: their files go under another id, and were overlooked. The first test passed without the fix, since its loss of power undid the removal.

**Cost.** A few more deeds are written. Folders that an earlier version has dealt get theirs at the next move, or once a node with the deed has come.
