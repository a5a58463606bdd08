# backup-01: an old note erases a restored job

- Class: lost data
- State: open
- Test: `tests/bugs/backup-01-an-old-note-erases-a-restored-job.py`
- Found by: [an independent review](../back-ups-and-presumptions-reviewed.md)

**How it showed.** A job was backed up and deleted. Then etcd and every disk were lost, but for one that was away. After `begin`, `restore` gave the job its old id, and it was done. When that disk returned, the cluster awaited the lost disks that it listed. Once those were forgotten, its note deleted the job. The back-up is untouched, and another `restore` brings the job back under a new id.

**Cause.** `Restorer::submit` (src/backup/restore.cpp) takes the first id that the cluster does not know as deleted. `Deeds::best` (src/control/coordinator/deeds.cpp) lets any note outrank a deed, and a note does not say which life of the job it ended.

**Fixes considered.** Each changes what is stored.

- Always take the job's next id in the cluster that made the back-up. Back-ups do not record that cluster, and a job that was only lost would lose its id too. Nor is it sound: the next id may also have been restored and deleted, with its note on the absent disk.
- Draw a random id. A repeated `restore` must then find the job by a recorded origin, and every restored job loses its id.
- Give each restore a random serial, which its deeds and notes carry. A note then ends only the life that it names. This is sound, and keeps ids.
