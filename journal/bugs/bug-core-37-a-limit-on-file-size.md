# core-37: a node under `ulimit -f` dies by a signal

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_storage.py::test_a_limit_on_the_size_of_files_kills_no_node`
- Found by: an independent tester of the core

**How it showed.** Once a job's file of chunks reached the limit, the node ended with SIGXFSZ, and no word in its log.

**Cause.** The signal was not ignored.

**Fix.** It is. The write fails, and the node begins another file, as after any failed write.

**Cost.** None.
