# core-13: a recount's slow `seed` keeps other jobs waiting

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::ASlowSeedTakesTurnsInARecountToo`
- Found by: a developer, following up what python-33 had left

**How it showed.** By reading, and then in the simulator: after a fault, a job with a grid seeded each whole shard in one task. With a slow
`seed`, no other job had that thread meanwhile.

**Cause.** A recount had its own way to seed, which python-33 did not change.

**Fix.** It takes the same turns as a home's seeding.

**Cost.** None. No bits change.
