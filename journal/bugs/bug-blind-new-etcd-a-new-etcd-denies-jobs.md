# blind-new-etcd: a new etcd denies jobs of disks that it has not heard of

- Class: wrong answer
- State: fixed in part: not if every disk that is here was away when the others joined
- Test: `tests/unit/control/histories_test.cpp`, `Histories.FoldersThatNeverHadAListDenyNoJobUntilTheOthersAreGivenUp`. For the rest, `tests/system/test_old_notes.py::test_a_new_etcd_awaits_disks_that_joined_while_all_that_are_here_were_away`, expected to fail
- Found by: an earlier review, which only recorded it

**How it showed.** etcd was new. The folders present had no list, as those of 0.13.0, or only one from before the job's holders joined. The job was denied.

**Cause.** The first list was made of whoever had come within 1.5 s.

**Fix.** Such a list now has an entry for unknown disks. Jobs are restored and served as before, but an unknown id exits 1, until `forget --absent`. A move's count of nodes is still believed. To refuse all jobs instead would keep 0.13.0's folders from opening by themselves.

**What stays.** Those folders still serve a job whose deletion only absent ones noted, until one returns, and `status` lists only the jobs that they know.

**Why no fix is possible.** Take two nodes, and copy their folders. In one history nothing more happens, and etcd is lost. In the other, two more nodes join and finish a job, etcd is lost, the newcomers are away, and the first two start on the copies.
The running nodes have the same bytes and hear the same messages in both. In the first they must deny an unknown id by themselves, and in the second they must not. No rule for joining helps, since the copies were taken before it applied.
Only a person can tell, so every new etcd, and every `move`, would have to wait for one.
