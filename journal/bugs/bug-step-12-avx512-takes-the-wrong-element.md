# step-12: with AVX-512, a physics takes the wrong element

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[shuffle]`
- Found by: an independent test (step)

**How it showed.** `rate[3] = amount[6] * k` read `amount[2]`.

**Cause.** g++ 12's basic-block vectoriser makes a wrong shuffle.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
