# core-30: one node that keeps restarting stops a job with a grid

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp`, `Headway.ANodeThatKeepsRestartingIsKeptOutOfRecounts`
- Found by: an independent tester of the core

**How it showed.** One node of six was killed and started again every 5 s. A job with a grid stood at 98% after 300 s and 14 recounts. With that node simply dead it took 55 s.

**Cause.** Every attempt at a recount was dealt over all present nodes, and one lost shard spoils the attempt.

**Fix.** A node that has joined since the job's first recount gets no part in one, unless most nodes have. So at the latest the fourth attempt, whose particles stay where they are released, has nothing to do with it.

**Cost.** Recounts use fewer nodes after a restart. Until the fourth, attempts still pass particles through the node, and may be spoilt.
