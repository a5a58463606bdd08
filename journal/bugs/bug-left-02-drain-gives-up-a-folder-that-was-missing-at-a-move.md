# left-02: `drain` gives up a folder that was missing at a move

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfACancelledJobHoldUpADrainThoughTheyLeftNoSign`
- Found by: a test of what the fix of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) leaves

**How it showed.** One holder of a cancelled job's prefixes was lost, and the other came through a `move` without its mount. `drain` of that node exited 0, against P173, P226 and P44. After a plain restart it waits.
With a done job it no longer repeats, since the fix of twelfth-01.

**Cause.** `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) knows a node's last disk only from etcd, which a move founds anew.

**Fix.** That of [left-18](bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md): a node that has started since the job was taken needs no sign to be held back.
