# clients-03: `submit` and `status` exit 0 though their output was not written

- Class: other promise
- State: fixed
- Test: `tests/system/test_bad_input.py::test_output_that_cannot_be_written_is_a_failure`
- Found by: an independent tester of the clients

**How it showed.** On a full disk, `submit job.toml > id` exited 0 and left no id.

**Cause.** The output was flushed only as the process ended, where nobody saw the error.

**Fix.** Every command flushes it first, and exits 1 if that fails.

**Cost.** None.
