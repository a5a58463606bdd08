# durable-29: early legs of a run that differed can pass for a done job's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_deeds.py::test_a_part_of_a_job_is_never_read_from_a_run_that_differed` and `test_records_and_grids_are_the_confirmed_ones_though_every_disk_has_another_first_leg`; `tests/unit/client/reader_test.cpp`, `Reading.TakesOnlyLegsThatLeadToWhatWasConfirmedOrFails`
- Found by: an independent review of the fix of durable-27

**How it showed.** An independent review let a job's first leg come out in two ways, and kept the files of the first from the cluster until the job was done. With those files put back beside
the true ones, `read --ids` gave their records, with exit 0.

**Cause.** Only a shard's last tally was confirmed, and a chunk did not name the one before it. So where one node's legs from two runs joined up, nothing told. It needs a physics that is not
deterministic, or wind that changes unseen while the job runs, and a difference that no node met.

**Fix.** Each chunk ends with [a link](../../docs/storage.md#a-chunk): the hash of the tally that its leg began from. A node reports legs as one run only where the links hold, and of two chunks under one key
keeps the one that the next was begun from. The coordinator and every reader follow the links back from what was confirmed. A leg that does not lead there is not counted and not served, and is copied or traced again.
Before "done", a link that does not hold fails the job, as two different chunks do.

Chunks that 0.5.0 or 0.4.0 stored cannot be given links afterwards: if two runs have joined there, nothing on the disk says which is true. Reading the whole job checks its digest, and so tells.
`test_a_read_of_a_whole_job_checks_its_digest` now takes the links out first, since with them the read succeeds with the true records.

**Cost.** 16 bytes for each chunk, which 0.5.0 cannot go on from, and a new version of the protocol. A read of a done job asks one more question, whose answer has 8 bytes for each shard.
A read of one time of a grid needs the member's later legs to be there too.

**Review.** An independent tester mixed two runs' disks in 30 trials, and read no wrong record or grid. It found three faults, which are mended.
The export of an ensemble's grid fetched the links again for each sheet, and took over 100 s and not 17 for 4,000 legs; they are now kept, at 8 bytes a chunk.
A false copy had one turn to be replaced, and now has another after each change (`CatalogTest.LegsThatTheNextWereNotBegunFromAreAConflictAndDoNotCountOnceItIsDone`). The third is durable-46.
