# durable-04: `up` without its pid files removes every living member of etcd

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_up_and_down_find_processes_that_have_no_pid_files`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With the pid files of a running cluster gone, `up` removed all three voters, and etcd never started
again. `down` removed pid files that it could not match, and exited 0.

**Cause.** Having no pid was taken for being stopped, the seat was given up before anything else was tried, and a
failure with one member did not stop the same with the next.

**Fix.** `up` and `down` look for their processes by their command lines too. A seat is given up only once the member's
ports are free and its log is unlocked, one at a time, and never so that fewer than two voters are left. If some process
that cannot be found has locked the data, as after the folder was moved, both commands fail and keep the pid files. The
folders of nodes and members are now made durably, with their parents.

**Cost.** One pass over `/proc` in each `up` and `down`; not measured.
