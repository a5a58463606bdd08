# leads-08: under strict overcommit, a busy machine fails a sound job

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_a_machine_that_grants_no_more_memory_takes_the_blame`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** The setting is the whole machine's, so it was not really made. Nodes were shown a `/proc` that says so, with 1 GiB left to commit, and a physics threw `std::bad_alloc`. The job failed with "look for a leak" (P13).

**Cause.** [guest-49](bug-guest-49-a-node-with-a-limit-on-its-memory.md) asked only about the node's own limits.

**Fix.** With `vm.overcommit_memory = 2` and under 2 GiB left to commit, the node leaves the job to others, as under `ulimit -v`.

**Cost.** If all machines are that short, a real leak pauses its job and does not fail it. Memory that another program frees just after the refusal still leaves the blame with the physics, and so does a crash on a null from `malloc`.
