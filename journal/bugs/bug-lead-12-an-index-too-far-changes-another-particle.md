# lead-12: an index beyond an array changes another particle

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-12-an-index-too-far-changes-another-particle.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-13. An index one past the end of a State's array changes ANOTHER particle's State, and the job is done.

A few of 1,000 particles each write bins[4] of four, once. `reference` gives every particle its mass of 1. On a cluster, particles that
did nothing wrong lose theirs. C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes bins[3].

Promises: P77 (bad C++ physics fails its own job), P5 (nothing wrong is labelled complete), P2. physics.md admits it.

**Cause.** a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and the physics is compiled with no check of array bounds.

**Fix.** None yet. The plan is to trap on constant bounds; stray writes in general cannot be caught.
