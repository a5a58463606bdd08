# sixth-03: an index just beyond a plain array of `tw::Vec` changes another particle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_a_write_into_the_next_state_fails_the_job`
- Found by: an independent test (sixth)

**How it showed.** A State keeps `tw::Vec trail[4]`, and a batch's step writes trail[4] or trail[4][0] of a few. No pointer or reference is in the physics.
The job is done, and OTHER particles have lost their mass of 1. With `double trail[4]` it fails, as it should.

Promises: P77, P5; physics.md: "an index beyond a plain array or a std::array" fails the job. lead-12 is marked as fixed.

**Cause.** src/physics/compile/compiler.cpp: -fsanitize=bounds-strict lets index N pass wherever the element is of a class, and its operator= or
operator[] is called. A Bunch still keeps States end to end, with no guard between them.

**Fix.** No flag traps it: g++ 11, 12, 13 and 16 all let `trail[4][0]` pass, since they take it for `&trail[4]`, which is legal. So the flags are as they were, and the guards of rest-03 catch the write.

If the array is not the State's last member, the write changes that particle's own next member, alike in `reference` and on nodes. That cannot be told from a write to that member.

**Cost.** That of rest-03.
