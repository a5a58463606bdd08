# tidemark-03: `move` forgets an unfinished job's high-water mark

- Class: lost data
- State: fixed
- Test: `tests/unit/control/marks_test.cpp`, `Marks.OutliveTheRegistryThoughBothHoldersStartOnOldCopies`
- Found by: an independent test

**How it showed.** This is noted-12 with a `move` during the stop of all nodes. Two nodes started on old copies of their folders, and the job was cancelled. It read short of its earlier `stored_until` with no warning, and `drain` called both safe to stop (P28, P44, P173, P428). Without the `move` the read warned, and the drain waited. 0.16.0 fails with or without it.

**Cause.** From reading: an unfinished job's mark is only in etcd, and `move` begins with an empty one. The mark is then in doubt, but `uncounted_disks` takes an old copy for the disk itself. [The design](../the-high-water-mark.md) foresaw this for a lost etcd, but every `move`, such as that which the Slurm script runs to resume, is that case.

**Fix.** A running job's confirmed legs are appended to three nodes' deeds, and only then written to etcd, and shown. See [the design](../the-high-water-mark.md#the-mark-on-the-nodes-disks). If all three start on old copies too, nothing that is left has heard of those legs.

**Cost.** `stored_until` lags by about two more pulses. Three disks each sync one small page, at most five times a second for each running job. A job of over 8,191 legs shows it in steps of about one 8,192nd.
