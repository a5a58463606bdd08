# core-06: a recount ignores `--particle-memory`

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::ARecountIsOrderedInWavesThatFitTheParticleMemory`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** One kill took a node with 16 MiB for particles to 336 MiB, and each leg was counted four times. promises-08 has the same cause.

**Cause.** All of a member's shards were ordered at once. The copies were shed three times, and the fourth time could not be.

**Fix.** The coordinator orders a recount in waves, of an eighth of each node's particle memory or one shard a node. The next leaves when a survey finds the leg empty. A rule on each node's free room would wait for ever, since the particles that fill it may be waiting for these sums.

**Cost.** Each wave waits for two surveys, about half a second on a small cluster. The plan has a new field.

**Review.** An independent review tried 1, 3 and 7 members in the simulator, and killed the coordinator at three points of a recount (`WavesOfRecountsOutliveTheirCoordinatorWhateverTheMembers`). Every job ended with the right sums.
