# usher-03: `drain` gives up an unmounted disk with an older version's unfinished job

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfAnOlderVersionsPausedJobAreMissed`
- Found by: an independent test (usher)

**How it showed.** A job of 0.11.0 was unfinished at the upgrade, and so paused for good. Later one holder of its prefixes was lost, and the other restarted without its mount. `read` gave 0 of 600 records, yet the cluster was healthy, and `drain` of that node exited 0, against P226, P120 and P175. If the job has been cancelled, the same faults make the cluster unhealthy, and `drain` waits.

**Cause.** `Supervisor::legs_missing` (src/control/coordinator/supervisor.cpp) is 0 for every open job, since what that lacks is traced again. Another version's never is. So `Departures::why_it_may_hide` ignores the sign that [twelfth-01](bug-twelfth-01-drain-gives-up-an-unmounted-disk.md) added, and health counts no missing chunks.

**Fix.** That of [suspect-02](bug-suspect-02-an-older-paused-job-is-lost-unnoticed.md), which has the same cause, and which the build that showed this did not have yet. Such a job is counted like a cancelled one.
