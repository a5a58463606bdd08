# guest-02: `plot`, and any command with a Python physics, runs code from the current folder

- Class: security
- State: fixed
- Test: `tests/system/test_python_processes.py::test_nothing_is_taken_from_the_current_folder`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** An `importlib.py` in the current folder was run, as the caller.

**Cause.** Each interpreter was tested with `python -c` and no `-P`, and an empty entry of `PYTHONPATH` means the current folder.

**Fix.** The test has `-P`, and empty entries are left out. `plot` no longer obeys a `matplotlibrc` there, either.

**Cost.** A `matplotlibrc` for `plot` must be named in `$MATPLOTLIBRC`, or be the user's own.
