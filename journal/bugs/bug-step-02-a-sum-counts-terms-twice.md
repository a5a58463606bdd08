# step-02: a sum counts terms twice

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[sum_of_pairs]`
- Found by: an independent test (step)

**How it showed.** A sum of -0.52 was 6.86 in `reference` and 1.31 on a cluster.

**Cause.** g++ 12's loop vectoriser adds some lanes again in a sum whose loads are not in the order of memory.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
