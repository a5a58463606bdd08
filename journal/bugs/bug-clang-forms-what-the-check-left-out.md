# clang-forms: clang's step may differ where the check did not look

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/simple_step_test.cpp`; `tests/system/test_simple_steps.py::test_gcc_repeats_the_steps_of_clang`
- Found by: a reading of the journal of 0.16.0

**How it showed.** [The design](../a-second-compiler.md) left out undefined behaviour, the sign of a NaN, `v = all[n]` and what a `throw` calls. Clang's step was also checked only against itself.

**Cause.** The check listed what was known to differ, and passed the rest.

**Fix.** Clang takes only [a closed set of steps](../a-closed-set-for-clang.md), and the analysis is deleted. That page has the cost. None of the four can be written in the set, and workers repeat steps with g++'s code.
