# rest-03: a write beyond an array through a pointer changes another particle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_a_write_into_the_next_state_fails_the_job` and the next two
- Found by: an independent test (rest)

**How it showed.** A write one past the end of a State's array, through a pointer, changes another particle's State, and the job is done.

A few of 1,000 particles hand their four bins to a helper, which writes the fifth. Particles that did nothing wrong lose their mass of 1.
C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes the fourth bin.

Promises: P77, P5, P2. physics.md admits it.

**Cause.** a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and a pointer carries no bounds for the compiler to check (lead-12).

**Fix.** The header works out whether a State has an array, other than a `tw::Vec`. If so:

- A one-particle step has a copy of its State, and 24 known bytes now follow that. They are checked after each call.
- A batch has 256 known bytes on either side. Each of its steps is taken again with the particles in the opposite order, where each has other neighbours. If an outcome differs, they step alone, and the one that meets a guard is named.

Guards between the States would be cheaper. But `batch.state` is a plain pointer, and sound physics may walk along it.

What is left leaves no sign. A stray write within the particle's own State, or into a local or the heap, is the same instruction as a sound one, since a pointer carries no bounds. The first harms no other particle.

**Cost.** A batch physics with an array in its State takes every step twice. 50 million steps of RK4 that add to one of four bins took 2.11 and 2.15 s of processor time, and 0.68 s twice before, on a busy machine, with the same digest.
As a one-particle step they took 1.10 and 1.15 s, and 0.90 and 0.92 before. With no array they took 0.62 and 0.71 s, and 0.58 and 0.62 before.
