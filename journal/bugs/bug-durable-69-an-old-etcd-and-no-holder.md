# durable-69: a done job is read in part while etcd has gone back and its holders are away

- Class: wrong answer
- State: open
- Test: `tests/system/test_deeds.py::test_a_done_job_is_not_read_in_part_while_etcd_is_old_and_its_holders_are_away` (expected to fail)
- Found by: a review, as a lead; shown by a developer

**How it showed.** All of etcd's disks were put back to a time when a job was running, and every disk with the job's deed was away. The job had been done. It ran again, and `read` gave prefixes with exit 0. That takes every member of etcd, which may be a single one: one old disk among three catches up before it answers.

**Cause.** No disk that is there has any sign that the job ended. They hold the very bytes of a cluster whose job was running when it lost those nodes.

**Fix.** None is possible without refusing that cluster too. `read` would then fail on any unfinished job once two disks have been lost for good, and a job that goes on without them could show no prefixes.

**Cost.** The records that are read are true, and `status` shows the job as unfinished. Its end is restored once one of those disks returns. After restoring etcd's disks, start all nodes before reading.
