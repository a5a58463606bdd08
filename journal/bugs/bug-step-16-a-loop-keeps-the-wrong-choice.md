# step-16: a loop keeps the wrong last value

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[last_choice]`
- Found by: an independent test (step)

**How it showed.** A loop that keeps the last of several choices kept another, on a cluster.

**Cause.** g++ 12's loop vectoriser gets a conditional reduction wrong.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
