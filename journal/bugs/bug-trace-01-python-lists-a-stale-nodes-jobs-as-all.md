# trace-01: `cluster.jobs()` gives a stale node's list as all the jobs

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_partial_knowledge.py::test_python_takes_no_list_of_jobs_that_etcd_does_not_confirm`
- Found by: an independent test

**How it showed.** A node was cut off while one job was done and another deleted. Then the others stopped. `cluster.jobs()` lacked the done job and had the deleted one, with no error or warning (P458, P27, P45). `status` says that it has no coordinator, and `backup` exits 1 on such a list.

**Cause.** `Cluster.jobs` raises only if there is trouble and the list is empty, or the trouble has the words "not listed". By reading, it also drops the warning that etcd has lost a job, which `backup` heeds.

**Fix.** `lists_all_jobs` holds only if every page was confirmed, and an unconfirmed list always names a trouble. `control::doubt_about_jobs` is the one judge of a list, for `backup` and, as `jobs_doubt` in `status --json`, for Python.

**Cost.** `jobs()` raises without a quorum. `status()` still gives what the nodes last heard.
