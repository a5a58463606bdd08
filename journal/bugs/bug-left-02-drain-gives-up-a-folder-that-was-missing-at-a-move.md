# left-02: `drain` gives up a folder that was missing at a move

- Class: lost data
- State: open
- Test: `tests/bugs/left-02-drain-gives-up-a-folder-that-was-missing-at-a-move.py`
- Found by: a test of what the fix of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) leaves

**How it showed.** A done job's wind was gone, one holder was lost, and the other came through a `move` without its mount. `status` counted missing chunks, and `drain` of that node exited 0, against P173 and P226. After a plain restart it waits.

**Cause.** `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) knows a node's last disk only from etcd, which a move founds anew.
