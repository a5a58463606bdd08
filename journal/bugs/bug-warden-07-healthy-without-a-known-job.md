# warden-07: the cluster was healthy though it knew of a done job that no living node had

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_lost_jobs.py`
- Found by: an independent test (warden)

**How it showed.** etcd's disks were lost while a job's keepers were down. `status ID` said so, from other nodes' notes of its end. `status` listed no job, and was healthy.

**Cause.** Health came from the jobs that are listed, or that are being restored. This one was neither. Nor was one whose record is damaged in etcd, and on no living node.

**Fix.** Both give a warning with the job's id. `Deeds::is_stranded` answers for health and for `status ID`. It also covers a job whose restoring was begun and dropped, which was denied; that case has no test.

**Cost.** The cluster is unhealthy until the keepers return, or the job is deleted.
