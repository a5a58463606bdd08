# steward-01: deleting a job in a hard-linked copy of `up`'s folder erases it from the original

- Class: lost data
- State: open
- Test: `tests/bugs/steward-01-a-linked-copy-of-ups-folder-shares-its-deletions.py`, expected to fail
- Found by: an independent test (steward)

**How it showed.** Deleting a job in a hard-linked copy of `up`'s folder erases it from the original, and the other way round.

The cluster is down while `cp -al` copies it. One of the two folders is brought up, the job is deleted there, and it is brought down.
`up` on the other folder then removes every copy of the job. In the control the copy is made by `cp -a`.

Promises: P243 (a copied cluster folder loses no data), P186 and P253 (a back-up holds even a job that is deleted later), P203.
docs/moving.md allows back-ups of hard links, and `move --backup` tells a user of `up` to copy the folder and run `up` on that.

**Cause.** nodes give their papers files of their own before they append, but start_etcd (src/deploy/local_cluster.cpp) starts etcd on a
log and a database that have other names. etcd writes both in place, so the other folder gets the deletion.
