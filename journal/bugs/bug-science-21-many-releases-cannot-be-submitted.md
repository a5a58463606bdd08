# science-21: a job with 14,000 releases cannot be submitted

- Class: other promise
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_cluster_takes_thousands_of_releases`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** After 12 s, exit 1: "etcd is still writing this job".

**Cause.** The job's record held all its releases, and was written together with each piece of its definition.

**Fix.** The record's outline leaves the releases out. The coordinator never read them.

**Cost.** None.
