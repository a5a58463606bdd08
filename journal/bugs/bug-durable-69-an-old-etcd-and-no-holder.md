# durable-69: a done job is read in part while etcd has gone back and its holders are away

**Closed in 0.9.0: the proof stands.** The test reaches the state by both histories, and every file but logs and pids is equal. In both, `read` gives true prefixes and says so, and `export` without `--partial` fails. One holder's return restores the end. These objections were weighed:

- *The sound twin could be refused too.* It is a running job that lost two disks, which must go on, and whose documented polling would fail until it is done.
- *Other nodes could remember the end.* More copies of the deed make the state rarer. It remains whenever all who heard are away or old too, and a job must be able to finish with two nodes.
- *etcd could notice that it went back.* Only by a witness outside its own disks, which is the same objection.
- *A client could remember.* Another client would not.

The proof covers the label alone. The job is traced again as any running job is, so its records are those that were confirmed only while the wind is unchanged. The rest is as of 0.8.0.

- Class: wrong answer
- State: taken on trust
- Test: `tests/system/test_deeds.py::test_on_trust_an_old_etcd_without_a_done_jobs_holders_is_a_running_job_that_lost_them`
- Found by: a review, as a lead; shown by a developer

**How it showed.** All of etcd's disks were put back to a time when a job was running, and every disk with the job's deed was away. The job had been done. It ran again, and `read` gave prefixes with exit 0. That takes every member of etcd, which may be a single one: one old disk among three catches up before it answers.

**Cause.** No disk that is there has any sign that the job ended. They hold the very bytes of a cluster whose job was running when it lost those nodes.

**Fix.** None is possible without refusing that cluster too. `read` would then fail on any unfinished job once two disks have been lost for good, and a job that goes on without them could show no prefixes.

**Cost.** The records that are read are true, and `status` shows the job as unfinished. Its end is restored once one of those disks returns. After restoring etcd's disks, start all nodes before reading.
