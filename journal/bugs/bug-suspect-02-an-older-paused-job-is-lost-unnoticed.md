# suspect-02: an older version's paused job is lost unnoticed

- Class: other promise
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfAnOlderVersionsPausedJobAreMissed`
- Found by: an independent test (trail)

**How it showed.** A job that 0.11.0 had begun lost every copy of its chunks. `healthy` stayed true, against P175, and `drain` would not have waited.

**Cause.** `Supervisor::legs_missing` counted nothing for an open job, since what that lacks is traced again. Another version's job cannot be.

**Fix.** It is counted like a cancelled job. The most that it has had is written into its record in etcd, and `cancel` keeps that.

**Cost.** A write to etcd for each such job after an upgrade. Chunks that were lost before this version first counted them, or while etcd was founded anew, leave no trace but holes.
