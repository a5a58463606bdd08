# step-03: an integer becomes minus zero

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[minus_zero]`
- Found by: an independent test (step)

**How it showed.** `double(int(x))` was -0.0 on a cluster, so a bearing was -π for π.

**Cause.** Under `-fno-trapping-math`, g++ 12 makes one `trunc` of the two conversions, in the wide builds.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
