# audit-01: `drain` gives up a done job that a move has not restored

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfAJobThatCannotBeRestoredHoldUpADrain`
- Found by: an independent test (audit)

**How it showed.** Four nodes held a done job. Three came to replace them, and a `move` gave those etcd. The old nodes started without their mounts.
`status` warned that "etcd has lost a job that no living node can give back". Yet `drain` of the old nodes exited 0 in a second, against P173 and P226, and the job went with their disks.
If any living node has the job's definition, `drain` waits, as the fix of [twelfth-01](bug-twelfth-01-drain-gives-up-an-unmounted-disk.md) has it.

**Cause.** `Departures::hindrance` (src/control/coordinator/departures.cpp) looks only at jobs that etcd has. `Desk::judge_departure` (desk.cpp) waits for jobs that are returning or withheld, but not for `Deeds::stranded()`, nor, by reading, for `JobBook::damaged()`.

**Fix.** `Desk::name_lost_jobs` answers for `status` and `drain` alike, and no drain ends while it names a job.

**Cost.** Such a job holds up every drain until it is back or deleted. A job of which no living node has any note is unknown, and holds up none.
