# final-03: a restored job is done, and 99% stepped

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.AJobIsDoneOnItsOwnDisksBeforeTheRegistryIsTold`
- Found by: an independent test (final)

**How it showed.** A job took its last steps while all of etcd's disks were emptied. It came back `done`, with `share_stepped` at 0.99 for good, against P214. So it does if the nodes are cut from etcd as it ends, and are then moved. Its results are right. 0.11.0 does the same.

**Cause.** `Deeds::spread_ending` (src/control/coordinator/deeds.cpp) puts the status in the deed with its forecast. `JobBook::end` (src/control/coordinator/job_book.cpp) clears the forecast in etcd's record, but `JobBook::restore` does not.

**Fix.** The forecast is cleared as any record is read from etcd, which also mends those that are stored already.
