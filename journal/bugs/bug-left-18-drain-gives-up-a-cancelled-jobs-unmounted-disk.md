# left-18: `drain` gives up an unmounted disk with a cancelled job's only copies

- Class: lost data
- State: open
- Test: `tests/bugs/left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.py`
- Found by: a test of what the fix of [twelfth-01](bug-twelfth-01-drain-gives-up-an-unmounted-disk.md) leaves

**How it showed.** One holder of a cancelled job's prefixes was lost, and the other restarted without its mount. `drain` of that node exited 0, against P173, P226 and P44, if an old copy of its folder lay beneath the mount, or if it had been forgotten while down.

**Cause.** A cancelled or failed job always lacks chunks, so `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) needs a sign that the node has had its files. Those two leave none.
