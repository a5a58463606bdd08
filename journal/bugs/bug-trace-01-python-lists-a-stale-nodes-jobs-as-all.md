# trace-01: `cluster.jobs()` gives a stale node's list as all the jobs

- Class: wrong answer
- State: open
- Test: `tests/bugs/trace-01-python-lists-a-stale-nodes-jobs-as-all.py`
- Found by: an independent test

**How it showed.** A node was cut off while one job was done and another deleted. Then the others stopped. `cluster.jobs()` lacked the done job and had the deleted one, with no error or warning (P458, P27, P45). `status` says that it has no coordinator, and `backup` exits 1 on such a list.

**Cause.** `Cluster.jobs` raises only if there is trouble and the list is empty, or the trouble has the words "not listed". By reading, it also drops the warning that etcd has lost a job, which `backup` heeds.

**Why it is open.** No fix has been tried.
