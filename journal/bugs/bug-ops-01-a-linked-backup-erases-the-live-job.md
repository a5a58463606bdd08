# ops-01: deleting a job in a back-up of hard links erased it from the running cluster

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_of_hard_links_and_its_cluster_keep_their_deletions_apart`
- Found by: an independent test (ops)

**How it showed.** The two clusters shared `deleted.jobs`, so each took the other's notes for its own. A deletion in the live cluster likewise reached a back-up that was never opened.

**Cause.** Files were appended to in place, whatever other names they had.

**Fix.** Nodes and `move` replace a file that has other links with a copy before they append. A new id for the back-up would not do: the id seals deeds and deletions, which would turn foreign.

**Cost.** One `lstat` for each append, and one copy of a linked file. Files over 64 MiB stay shared. They hold only chunks, which are true in both clusters. A cluster of 0.11.0 still writes into its linked back-ups, until they are opened (warden-01).
