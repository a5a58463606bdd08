# backup-01: an old note erases a restored job

- Class: lost data
- State: fixed
- Test: `tests/system/test_restore.py::test_an_old_disks_note_of_a_deletion_spares_a_restored_job`
- Found by: [an independent review](../back-ups-and-presumptions-reviewed.md)

**How it showed.** A job was backed up and deleted. Then etcd and every disk were lost, but for one that was away. After `begin`, `restore` gave the job its old id, and it was done. When that disk returned, the cluster awaited the lost disks that it listed. Once those were forgotten, its note deleted the job. The back-up is untouched, and another `restore` brings the job back under a new id.

**Cause.** `Restorer::submit` took the first id that the cluster did not know as deleted. `Deeds::best` (src/control/coordinator/deeds.cpp) lets any note outrank a deed, and a note does not say which life of the job it ended.

**Fix.** A restored job always gets a random id, so no note that was written before can name it. [The options.](../one-id-for-each-life.md)
