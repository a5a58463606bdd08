# air-03: bit-fields differ between the compilers

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_simple_steps.py::test_a_step_outside_the_set_stays_with_gcc`
- Found by: an independent test of 0.16.0

**How it showed.** With `unsigned age : 12`, `age++ - 8` was negative in `reference`, and larger by 2^32 on a cluster.

**Cause.** g++ promotes that operand to int, and clang does not. The analysis had no rule for it.

**Fix.** Clang takes only [a closed set of steps](../a-closed-set-for-clang.md), and the analysis is deleted. That page has the cost.
