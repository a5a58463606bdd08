# step-01: rounding to a float is dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[rounding]`
- Found by: an independent test (step)

**How it showed.** `double(float(x))` kept the unrounded value in some builds.

**Cause.** g++ 12's basic-block vectoriser takes a pair of vector conversions for no change.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
