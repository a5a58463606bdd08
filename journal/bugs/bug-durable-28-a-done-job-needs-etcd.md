# durable-28: a done job is gone if etcd's disks are

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.*`; `tests/system/test_deeds.py::test_jobs_come_back_to_a_new_etcd_as_they_were`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With the folders of all three members lost, `up` made a new registry, and said that there was no such job. Its chunks could be neither read nor freed.

**Cause.** etcd held the only copy of a job's definition and record.

**Fix.** Each node that holds a job's chunks keeps its [deed](../../docs/storage.md#deeds), and every node notes every deletion. Nodes report what they keep, and the
coordinator writes into etcd whatever outranks what etcd has: unfinished, finished, cancelled or failed, done, deleted.

The deed with the digest is on two disks *before* etcd is told of done, so no client can hear of done first. But a `cancel` may still win in etcd. So that deed
has a rank of its own, which counts only if etcd has lost the job altogether. `cancel` and `delete` wait up to 3 s for the nodes to have their outcome.
An upload that is dropped no longer counts as a deletion, since an etcd that has gone back may hold a done job as a half-finished upload.

The simulator's planted loss of a job no longer lost it, and now takes the deeds too. It expects the same complaint.

**Cost.** Two new kinds of file in a data folder, which 0.4.0 ignores, and three new messages. Each holder syncs a job's deed up to three times. Done comes one round trip and one sync later.
For 1.5 s after a node joins, and while it checks its disk, an unknown id is not yet denied. A seed file is not in the deed, so a restored job that had one cannot be traced further.

**Review.** An independent review tried 3,000 simulated histories of overlapping faults (power cuts, old disks, a registry that is new, older, damaged or cut off, unreadable disks), and real clusters with grids, seed files,
ensembles in waves, a large physics, folders of 0.4.0, full disks and 900 jobs; it found two holes, which are mended and tested in `tests/unit/control/second_faults_test.cpp`.
One bad sector made a deed, or all of `deleted.jobs`, unreadable for good: the deed was appended to every 5 s and counted each time, and a deleted job came back. Such a file is now read sector by sector, and a write to it counts only once
it has been read back. And a deed that was made while both chunks and etcd's hashes were missing lacked the hashes for good, so the job could not be traced again. The keepers are now asked for them first.
