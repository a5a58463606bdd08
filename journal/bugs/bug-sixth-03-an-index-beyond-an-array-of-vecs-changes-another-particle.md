# sixth-03: an index just beyond a plain array of `tw::Vec` changes another particle

- Class: wrong answer
- State: open
- Test: `tests/bugs/sixth-03-an-index-beyond-an-array-of-vecs-changes-another-particle.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A State keeps `tw::Vec trail[4]`, and a batch's step writes trail[4] or trail[4][0] of a few. No pointer or reference is in the physics.
The job is done, and OTHER particles have lost their mass of 1. With `double trail[4]` it fails, as it should.

Promises: P77, P5; physics.md: "an index beyond a plain array or a std::array" fails the job. lead-12 is marked as fixed.

**Cause.** src/physics/compile/compiler.cpp: -fsanitize=bounds-strict lets index N pass wherever the element is of a class, and its operator= or
operator[] is called. A Bunch still keeps States end to end, with no guard between them.

**Fix.** None yet. The plan is to trap that index too.
