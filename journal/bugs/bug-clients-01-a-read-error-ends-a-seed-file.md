# clients-01: a read error in a seed file is taken for its end

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_bad_input.py::test_a_read_that_fails_is_not_the_end_of_a_file`
- Found by: an independent tester of the clients

**How it showed.** The second read of a seed file of 1,500,000 rows gave EIO. `submit` exited 0, and the job was done with 1,048,575 trajectories.

**Cause.** The CSV library does not ask why a read was short. Nor did the readers of the job file, the physics and the table of half levels.

**Fix.** Each of them asks its stream, and refuses the file.

**Cost.** The tests need `strace`.
