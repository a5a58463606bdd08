# lead-12: an index beyond an array changes another particle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_an_index_just_beyond_an_array_fails_the_job`
- Found by: an independent test (lead)

**How it showed.** Row known-13. An index one past the end of a State's array changes ANOTHER particle's State, and the job is done.

A few of 1,000 particles each write bins[4] of four, once. `reference` gives every particle its mass of 1. On a cluster, particles that
did nothing wrong lose theirs. C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes bins[3].

Promises: P77 (bad C++ physics fails its own job), P5 (nothing wrong is labelled complete), P2. physics.md admits it.

**Cause.** a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and the physics is compiled with no check of array bounds.

**Fix.** Physics is compiled with `-fsanitize=bounds-strict`, which traps. That lets index N of a `std::array` pass, since the library forms a reference to it, so the library's own hook for subscripts traps too. For a `std::vector` it traps beyond the size.
`_GLIBCXX_ASSERTIONS` was not used, since it also aborts at `&v[v.size()]` and at a normal distribution with no spread.

The compiler cannot trap the rest, which rest-03 guards against. A pointer carries no bounds, and a batch's step may rightly write to every State of its batch, so a stray write through one looks like a sound write. The address of a plain array's end is legal, and so a reference to it passes. That includes any element of class type, which is sixth-03.

**Cost.** 16 million steps of `co2.cpp` took 0.48 and 0.50 s of processor time, and 0.46 and 0.49 s before, on a busy machine, with the same digest. Compiling takes no longer. `&a[N]` of a `std::array` fails; write `a.data() + N`. So does an index that runs on into a plain array's next row.
