# durable-75: `run` writes nothing if standard error is closed

- Class: other promise
- State: fixed
- Test: `tests/system/test_bad_input.py::test_a_run_needs_no_standard_descriptors` and `test_a_closed_standard_output_is_a_failure`
- Found by: an independent tester of the operator's tools

**How it showed.** `run ... 2>&-` traced its job, wrote no output, and exited with 1. A node that was started with all three descriptors closed had its folders and its log under their numbers. No data file or export was seen to be printed into, but nothing prevented it.

**Cause.** The first files to be opened took the free numbers, and a message that could not be printed ended the command.

**Fix.** The program first opens `/dev/null` on each that is closed. Standard output gets it for reading only, so `read` still fails, which the second test guards.

**Cost.** None.
