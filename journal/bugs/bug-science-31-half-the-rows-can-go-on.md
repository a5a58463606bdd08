# science-31: only half of the promised 67 million trajectories can go on

- Class: other promise
- State: fixed
- Test: `tests/unit/control/jobs_test.cpp::Jobs.SeedsThatWouldFillTheRegistryAreRefusedUntilAJobIsDeleted`
- Found by: an independent tester of the core, whose 4,097th job with a seed file of one row was refused; and a developer, following a lead of the review of science-22

**How it showed.** A job that went on from `"atmosphere"` was refused above 33 million rows. And 4,096 jobs with one row each used up the room of all seed files (`Jobs.ASmallSeedFileTakesLittleRoom`).

**Cause.** The room was counted in pieces, of which there could be 4,096, whatever they held.

**Fix.** It is counted in bytes: 4 GiB for all rows, and 7 GiB with the definitions, as much as before. A piece of an earlier version counts as full.

**Cost.** A job's record has one more member. The limit is tested by its arithmetic; no job of 67 million rows was run.
