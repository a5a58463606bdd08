# left-18: `drain` gives up an unmounted disk with a cancelled job's only copies

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfACancelledJobHoldUpADrainThoughTheyLeftNoSign`
- Found by: a test of what the fix of [twelfth-01](bug-twelfth-01-drain-gives-up-an-unmounted-disk.md) leaves

**How it showed.** One holder of a cancelled job's prefixes was lost, and the other restarted without its mount. `drain` of that node exited 0, against P173, P226 and P44, if an old copy of its folder lay beneath the mount, or if it had been forgotten while down.

**Cause.** A cancelled or failed job always lacks chunks, so `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) needs a sign that the node has had its files. Those two leave none.

**Wrong guess.** A cancelled or failed job does not always lack chunks. `Supervisor::legs_missing` counts only those that it is known to have had.

**Fix.** The burden of proof is turned round. While any job lacks chunks or seeds, a node is safe to stop only if its process is older than the job, and misses none of its files ([custody-03](bug-custody-03-a-job-beyond-repair-holds-up-every-drain.md)).
That also covers the lists of files that `move --data` removes with the folders that it empties, since every node starts after a move.

**Cost.** A cancelled or failed job that has lost chunks for good, and a done one that has lost its seeds, now hold up the drain of every node that has started since, until the job is deleted. `status` names such a job, and so does `drain`.
