# guest-14: a node without seccomp fails the job

- Class: other promise
- State: fixed
- Test: `tests/system/test_workers.py::test_nodes_without_seccomp_pause_a_job_until_another_joins`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** One such node in three failed the job.

**Cause.** A worker sent only its error's message, and the node took every error for the physics' fault.

**Fix.** The worker says whose fault it is, and is believed only as it starts. The node is then unfit for the job, as in guest-13.

**Cost.** None.
