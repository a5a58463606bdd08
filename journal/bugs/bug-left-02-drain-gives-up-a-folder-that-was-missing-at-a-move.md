# left-02: `drain` gives up a folder that was missing at a move

- Class: lost data
- State: open
- Test: `tests/bugs/left-02-drain-gives-up-a-folder-that-was-missing-at-a-move.py`
- Found by: a test of what the fix of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) leaves

**How it showed.** One holder of a cancelled job's prefixes was lost, and the other came through a `move` without its mount. `drain` of that node exited 0, against P173, P226 and P44. After a plain restart it waits.
With a done job it no longer repeats, since the fix of twelfth-01.

**Cause.** `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) knows a node's last disk only from etcd, which a move founds anew.
