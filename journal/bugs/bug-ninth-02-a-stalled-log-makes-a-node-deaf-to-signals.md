# ninth-02: a node whose log has stalled no longer ends at a signal

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_last_words.py::test_a_log_that_nobody_reads_does_not_keep_a_node_from_ending`
- Found by: an independent test (ninth)

**How it showed.** An idle node's standard error was a full pipe, as when a pager or a collector of logs stops reading. The node outlived SIGTERM, SIGINT and SIGHUP.
Before 487ae254 each of them ended it at once. Nothing is lost, and SIGKILL still works.

**Cause.** `on_ending_signal` (src/node/crash_notes.cpp) waited without a limit to write the signal's name, before it acted on the signal.

**Fix.** A handler waits at most 200 ms for room, and otherwise drops its line. So do the handlers of crashes, which had the same fault before.

**Limit.** Ordinary lines of the log still wait for their reader, as they always did, and a node that is held in one cannot stop in order. A handler also waits if another writer takes the last room between its look and its write.

**Cost.** A stalled log does not name the signal.
