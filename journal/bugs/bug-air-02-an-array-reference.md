# air-02: writes through an array reference are unseen

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_simple_steps.py::test_a_step_outside_the_set_stays_with_gcc`
- Found by: an independent test of 0.16.0

**How it showed.** A step drew twice in one expression from a generator of its own. A cluster drew in the other order than `reference`.

**Cause.** The analysis knew a reference by a type that ends with `&`. `T (&)[2]` does not, so the writes passed for those of a local.

**Fix.** Clang takes only [a closed set of steps](../a-closed-set-for-clang.md), and the analysis is deleted. That page has the cost.
