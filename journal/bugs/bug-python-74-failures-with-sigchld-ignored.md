# python-74: if SIGCHLD is ignored, every failure passes for success

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_processes.py::test_a_failure_raises_though_sigchld_is_ignored`, `tests/system/test_python_processes.py::test_so_does_a_command_that_is_killed`
- Found by: an independent tester of the clients

**How it showed.** In a session that ignored SIGCHLD, `wait` and `verify` returned for a cancelled job. A refused `tw.trace` returned the earlier result in its `out`.

**Cause.** The system then keeps no child's status, and `subprocess` reports 0.

**Fix.** The package sets `TIDEWRIGHT_TELL_STATUS`, and the program then writes its status as the last line of its standard error. If that line is missing, and SIGCHLD is not at its default, the command has failed.

**Cost.** Such a session needs a program as new as the package.
