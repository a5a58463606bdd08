# warden-01: a deletion in a cluster of 0.11.0 erased the job from its opened back-up

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_an_opened_backup_hears_nothing_that_its_cluster_writes_in_place` and `test_a_backup_of_hard_links_does_not_share_its_clusters_locks`
- Found by: an independent test (warden)

**How it showed.** A back-up of hard links was opened beside the running cluster, and was healthy. A job was then deleted in the old cluster, and went from both.

**Cause.** The fix of ops-01 copied a linked file only before appending to it. A folder that kept its number kept its links, and 0.11.0 appends in place.

**Fix.** `move --data` replaces every linked deed and note with a copy before it deals them. On a shared file system the file `lock` was linked too, so the two clusters kept each other out. `--backup` now drops its link to that.

**Cost.** A move needs room for one copy of the linked deeds and notes. One that cannot be read stays linked. If `--backup` is wrongly given for folders that run on other machines and have a linked back-up, their locks do not stop it; the nodes end at the move's mark.
