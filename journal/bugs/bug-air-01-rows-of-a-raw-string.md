# air-01: clang loses rows of a raw string

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_simple_steps.py::test_a_step_outside_the_set_stays_with_gcc`
- Found by: an independent test of 0.16.0

**How it showed.** A map that was compiled in as a raw string lost each row that began with `# `, on a cluster but not in `reference`.

**Cause.** Clang's source was g++'s preprocessed text less its line markers, which were known by their first two characters, even inside a string.

**Fix.** Clang takes only [a closed set of steps](../a-closed-set-for-clang.md), and the analysis is deleted. That page has the cost.
