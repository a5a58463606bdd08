# One id for each life of a job

**The problem.** `restore` gave a job its old id, unless the cluster knew that as deleted. A cluster that was begun anew does not know, and a disk that returned with the note [erased the restored job](bugs/bug-backup-01-an-old-note-erases-a-restored-job.md).
Notes, tombstones, deeds, chunks and seeds all name a job by its id alone. All of them rest on an id having one life, and `restore` was the only thing that gave it two.

## What we chose

A restored job gets a random id, as a submitted one does. Its status lists its `former_ids`: the first, and the latest fifteen.

- Two jobs are copies if they have the same first id, digest and sums. The coordinator looks for a copy before it takes a restore, as it looks for a key. So repeats and rivals agree on one id, and a job that the cluster still has is mended under its own.
- A former id serves for `status`, `wait` and all reading, in place of a confirmed "no such job". It does not serve if that id was deleted here, or if it names copies with different results.
- `delete` and `cancel` refuse a former id, and give the new one. If the original returned, a repeated `delete` would otherwise hit both.

| Case | Outcome |
|---|---|
| A note of the original returns, or of an earlier restore | It names another id. The former id stops serving. |
| The original's deed returns after the restored job was deleted | The original is back. Nobody deleted it. |
| Old chunks of the original return | They are the original's, and count for nothing else. |
| Two lives are alive on different disks | Two jobs. `restore` mends the one with the back-up's id, or else the lower. |
| etcd is lost during a restore or after it | The deeds have the former ids. |
| A job comes back from disks that missed its deletion, `restore` finds it there, and then the forgotten note returns | It is deleted. That is the very life whose deletion was confirmed. |

One optional field is added to a stored status. Folders written by 0.13.0 and 0.15.0 are now among those that the tests open.

## Options

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Keep the id, and let deeds and notes carry a serial | It was the first plan. But nodes erase on a tombstone in etcd, and chunks have no serial. An old etcd, or an old note that is heard first, makes a tombstone before the new life's deeds report. So chunks would need serials too, and every part would have to let a deleted job live again. Nor do random serials say whether a deletion of one life should end another. |
| Keep the id in a cluster other than the back-up's | That cluster may restore it, delete it and be begun anew. The test's second case erased the job so. |
| Keep the id until the cluster is begun a second time | It cannot tell the second time from the first. |

**The price.** A former id needs a coordinator. A back-up of the restored job goes into a folder of its own, beside the original's. Every restored chunk is copied once more in memory, to change its id: 174 MiB took 0.89 to 0.91 s on three cores, against 0.80 to 0.90 s.

## Damage that nobody has found

`restore` said "already there" of a job whose copies were all rotten, since a copy counts until it is read. If the job was there before, it now has the holders reread it, as `verify` does, brings what they drop, and checks again.
So a repeat costs one reading of the job on the nodes' own disks: 0.5 to 0.75 s for those 174 MiB, where it took 0.02 s. `test_it_mends_damage_that_nobody_has_found` covers chunks and seeds.
