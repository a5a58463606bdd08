# promises-01: a job loses its seeds to faults that etcd outlives

- Class: lost data
- State: fixed, within the limits below. No release had it
- Test: `Seeds.LieWholeOnEveryMemberOfEtcdWhenTheJobIsAcknowledged`, `Seeds.OfANewJobAreCopiedWhileANodeChecksItsDisk`, `Seeds.HaveAllTheirCopiesWhenTheJobIsAcknowledgedEvenOnDisksOverHalfFull`
- Found by: an independent review, with the promise check's round `lost_at_submit`

**How it showed.** Jobs of 1.5 million seeds were submitted to ten nodes. After each, all disks were emptied but those of two of etcd's three members. One job paused for good, since no node had part of its seeds. Up to 0.9.0, etcd had them.

**Cause.** Seeds had moved into the store, where a large file's four copies lay on any nodes. `submit` returned at two copies, and no more were made while any node was checking its disk. Disks that were over half full took no fourth.

**Fix.** The nodes that run etcd each get the whole file, up to the 4 GiB that etcd used to take. `submit` waits for all the copies, for at most 3 s, while the job already runs.
A new job's seeds are copied even while a node checks its disk, and a small file is copied to a disk that is over half full.

**Cost.** A large file has up to seven copies, or nine with five members. The wait has a bound, since a paused node must not fail a `submit`, so a file that takes longer has fewer copies for a while.
Under `up` no node runs etcd, and emptying every data folder loses the seeds.
