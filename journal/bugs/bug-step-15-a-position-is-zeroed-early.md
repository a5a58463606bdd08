# step-15: a position is zeroed before it is read

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_it_computes_what_was_written[early_zeros]`
- Found by: an independent test (step)

**How it showed.** A step that read a position and then set it to 0 read the zeros.

**Cause.** g++ 12's loop distribution puts a `memset` before the loop that still reads the old values.

**Fix.** Users' physics and the product are compiled without both vectorisers and loop distribution, and with `-ftrapping-math`. Random physics is held against `-O0` by `tests/differential/test_compiler.py`.

**Cost.** Steps take longer: see [the decision](../passes-that-miscompile.md).
