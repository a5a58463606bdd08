# moves-01: `move` deletes a user's own files from a folder that it empties

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving.py::test_a_users_files_stay_in_a_folder_that_is_emptied`
- Found by: an independent review of moves, before their release

**How it showed.** `DATA/cache/thesis.txt` was gone after a move to fewer nodes, or from folders of other names. This is [durable-17](bug-durable-17-node-deletes-a-users-cache.md) again.

**Cause.** `cache`, and whatever ended in `.crash` or `.remade`, was removed with all that it held.

**Fix.** The disk cache removes its own ranges. Of the rest, only files with the whole name of one of ours go.

**Cost.** None.
