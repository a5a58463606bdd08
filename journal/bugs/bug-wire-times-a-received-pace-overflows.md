# wire-times: a received pace overflows a duration

- Class: other promise
- State: fixed
- Test: `tests/fuzz/running_nodes.cpp`
- Found by: that fuzzer, before any release had the bug

**How it showed.** UBSan stopped a node whose pulse had an absurd slack.

**Cause.** The test for stale acknowledgements doubles the pace's silence, and nothing bounded the times in a pace.

**Fix.** They are bounded as they are read. So are a report's `round` and `held`, where they are added up.
