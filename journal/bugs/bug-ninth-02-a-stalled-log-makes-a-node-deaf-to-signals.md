# ninth-02: a node whose log has stalled no longer ends at a signal

- Class: hang or crash
- State: open
- Test: `tests/bugs/ninth-02-a-stalled-log-makes-a-node-deaf-to-signals.py`
- Found by: an independent test (ninth)

**How it showed.** An idle node's standard error was a full pipe, as when a pager or a collector of logs stops reading. The node outlived SIGTERM, SIGINT and SIGHUP.
Before 487ae254 each of them ended it at once. Nothing is lost, and SIGKILL still works.

**Cause.** `on_ending_signal` (src/node/crash_notes.cpp) waits without a limit to write the signal's name, before it acts on the signal.
