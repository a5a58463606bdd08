# science-53: a table of 40 MiB fails a job for lack of memory

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_turns.py::test_a_batch_ends_as_in_the_reference[a-late-table]`
- Found by: an independent review

**How it showed.** A `step` allocated a table for a `mutable` pointer, some way into the run. With `new` and no destructor the job ran out of memory, and with `calloc` it crashed. No release had this.

**Cause.** [Turns](../steps-in-turns.md) watch the heap after each lane only in an object's first step. Later, all 64 objects could build their tables in one step.

**Fix.** If a worker that has made those objects crashes or runs out of memory, the node's workers for that job are replaced by ones that take no turns. Only their failure counts.

**Cost.** Until then a worker may use all of its 2 GiB.
