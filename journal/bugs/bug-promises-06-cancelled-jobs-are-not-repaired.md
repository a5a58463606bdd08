# promises-06: a cancelled or failed job's results are never repaired

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.AJobThatIsNotBeingTracedKeepsTwoCopiesOfWhatItStored`
- Found by: the independent review of the promises, under faults in 0.4.0

**How it showed.** Four disks were replaced one at a time. A cancelled job lost all its records, and `stored_until` still said that they were stored twice.

**Cause.** Copies were mended only for jobs that were being traced, or were done. An ended job's status was the recorded one.

**Fix.** Single copies are mended for every job that is not deleted. That settles the lead about jobs that are queued again or were begun by an older version: they shared the bug.
A cancelled or failed job's `stored_until` falls to what living nodes hold twice.

**Cost.** Those jobs' copies take room and traffic after a loss. Nothing of them is traced again.

**Review.** An independent review tried a job that 0.4.0 had cancelled, and one that it had left running, through the loss of etcd and an old disk. Both kept their records, and the cancelled one its `stored_until`.
