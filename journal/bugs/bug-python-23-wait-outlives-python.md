# python-23: `wait` outlives a killed Python

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_processes.py::test_no_command_outlives_a_python_that_is_killed`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** After SIGTERM or SIGKILL of Python in `tw.trace(cluster=)`, `tidewright wait` stayed until the job ended.

**Cause.** Only `reference --progress` noticed that its caller had gone.

**Fix.** The package sets `TIDEWRIGHT_CALLER`, and the program then asks the kernel to end it with its caller. That covers every command but
`up` and `down`. The job itself is the cluster's, and goes on.

**Cost.** None.
