# rest-03: a write beyond an array through a pointer changes another particle

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-03-a-write-through-a-pointer-changes-another-particle.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A write one past the end of a State's array, through a pointer, changes another particle's State, and the job is done.

A few of 1,000 particles hand their four bins to a helper, which writes the fifth. Particles that did nothing wrong lose their mass of 1.
C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes the fourth bin.

Promises: P77, P5, P2. physics.md admits it.

**Cause.** a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and a pointer carries no bounds for the compiler to check (lead-12).

**Fix.** None yet. The plan is to leave it, since a stray write within a batch looks like a sound one.
