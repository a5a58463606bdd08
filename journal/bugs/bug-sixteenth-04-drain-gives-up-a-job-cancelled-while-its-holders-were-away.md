# sixteenth-04: `drain` gives up a job that was cancelled while its holders were away

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.ThatWereOutOfSightWhenTheirJobStoppedHoldUpADrainUntilTheyAreCopied`
- Found by: an independent test (sixteenth)

**How it showed.** Both holders of a running job's prefixes went down, and the job was cancelled before it had been traced that far again. One holder restarted without its mount. The cluster was healthy, `read` gave 0 of 600 records, and `drain` of that node exited 0, against P173, P226, P44 and P175. Once mounted, that disk gave all 600.
The same happened if the holders kept running, and their files were out of sight at the cancellation, though they reported those files as missed. If the job is cancelled first, `drain` waits, as [left-18](bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md) has it.

**Cause.** `Desk::cancel` (src/control/coordinator/desk.cpp) records the share that living nodes hold just then. `Supervisor::take_stock` (supervisor.cpp) keeps no high mark for an open job, and its record has none. So `legs_missing` is 0, and `Departures::why_it_may_hide` looks at no sign. By reading, a job that fails is recorded likewise.

**Fix.** The record of a cancelled or failed job names the disks that were out of sight when it stopped. Their nodes' drains wait while they are, unless the node is forgotten or the job deleted. See [the decision](../ends-without-guesses.md).
