# guest-49: one node with a limit on its memory fails a sound job

- Class: other promise
- State: fixed
- Test: `tests/system/test_workers.py::test_nodes_with_a_limit_on_their_memory_leave_a_job_to_one_that_has_none`, `tests/system/test_workers.py::test_a_leak_under_a_limit_on_memory_ends_a_command_that_has_no_other_nodes`
- Found by: an independent tester of the core

**How it showed.** One node of four ran under `ulimit -v` of 600 MB. A physics with a table of 700 MiB failed its job, with "look for a leak".

**Cause.** Every `std::bad_alloc` was blamed on the physics, though its worker had inherited a limit below the 2 GiB that it may use.

**Fix.** If a node's own `ulimit -d` or `-v` is less than 2 GiB above what it uses itself, it takes `std::bad_alloc` for the machine's fault, and is unfit for the job, as in guest-13. Any other node still fails the job. So does `reference`, and so does `run`, whose nodes all have the same limits.

**Cost.** If all nodes of a cluster have such a limit, a real leak pauses its job, and does not fail it. `status` names both causes. A physics that crashes on a null from `malloc`, or meets `std::bad_alloc` under strict overcommit, is still blamed.
