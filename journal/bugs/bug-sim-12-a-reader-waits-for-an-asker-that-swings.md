# sim-12: a reader waits for an asker that only swings to and fro

- Class: other promise
- State: fixed
- Test: `tests/unit/supply/supply_test.cpp`, `Drifting.NorForOneThatSwingsToAndFro`
- Found by: the simulator, in 5 of the first 2,500 seeds on shared hosts, such as 8000000101949 as 85c4c098 drew it

**How it showed.** Long after the last fault, a job stepped nothing for minutes at a time. Its readers had room for about two snapshots, and requests for wind waited for up to ten minutes.

**Cause.** A reader holds back requests that run far ahead of its slowest asker, until that one has stood still for two seconds. An asker's place includes the oldest window that it has just heard of from its neighbours.
That hearsay came and went, so the place swung between snapshots 0 and 3. Each swing forward counted as progress, and the two seconds never ran out.

**Fix.** Only a place beyond the asker's furthest is progress. That mark falls after three seconds behind it, since shards that take turns really do begin again. The five seeds now end within 72 virtual seconds.
