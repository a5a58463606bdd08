# silent-end: a coordinator ended without a word as it woke from a pause

- Class: hang or crash
- State: open: not repeated
- Test: `tests/system/test_last_words.py` shows the new line in the log. Nothing shows the end itself
- Found by: one run of `test_a_coordinator_sleeps_among_readers_and_wakes_behind_a_cut_after_done`

**How it showed.** The process was gone, and its log said nothing. It has not come again.

**Cause.** Unknown. It may have been a signal from outside, or a crash outside a job's work. Reading the waiting requests, the calls to etcd and the connections found no fault.

One sender was found by reading. The fault tests took the pids of `up`'s nodes from their files, even once those nodes were dead. With 32,768 pids, such a number soon belongs to another test's node or to one of its threads,
and SIGKILL leaves no word. Nothing shows that this is what happened.

**Fix.** That rig no longer signals a stranger (`test_a_stranger_that_has_a_dead_nodes_pid_is_not_killed`).
A node names every signal that ends it, with the address or the sender. SIGTERM, SIGINT, SIGHUP and their like had left no line. Its threads also get a stack for that handler, which only those that had worked for a job had.
SIGKILL cannot be caught.

**Why no test expects it.** It came once, and no trigger is known. A test that sent SIGKILL itself would fail for its own doing. The fault test that showed it still runs, and fails if it comes again.

**Cost.** 64 KiB of address space for each thread.
