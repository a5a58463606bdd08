# python-21: errors in `math` give NaN in a done job

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_math_fails_the_job_just_where_it_raises`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `math.sin(inf)`, `log(-inf)`, `acos(inf)` and `fmod(inf, 3)` gave NaN, and `log(2, 0)` gave -0.0.

**Cause.** Any infinite argument excused any result, and sin, cos and tan were not checked.

**Fix.** Python's own rule: NaN only from NaN, and infinity only from what is not finite. A logarithm's base is checked by itself.

**Cost.** A few more instructions for each such call. `bench/python/run` showed no change beyond the noise of a loaded machine.
