# tail-01: restarted nodes are called safe to stop while their files, the only copies, are out of sight

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfADoneJobHoldUpADrainAfterARestartUntilTheyAreBack`
- Found by: an independent test (tail)

**How it showed.** Nodes that restart while their files are out of sight are called safe to stop, though those are a done job's only copies.

Nodes 1 and 2 hold a done job whose wind is gone. Their chunk files are out of sight, as P145 allows, and the two restart and are
drained. `drain` exits 0. The files are back, the machines are destroyed, and the job is lost. In the control they do not restart:
`drain` waits until the files are back and copied.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145.

**Cause.** Shelf::vanished_ (src/store/shelf_doubts.cpp) is only in memory, so Shelf::has_unread_files is false after a restart,
and Departures::hindrance (src/control/coordinator/departures.cpp) then overlooks job.legs_missing().

**Fix.** No node is safe to stop while a done job has a chunk with no copy. `drain` already waited for chunks with one. A note on the disk of each vanished file would have missed those that go while the node is stopped.

**Cost.** A done job that is beyond repair holds up every drain until it is deleted. The copying goes on, and the message, which gives the remedies, comes only once that has ended.
A restart still forgets the vanished files of a cancelled or failed job, and vanished seeds.
