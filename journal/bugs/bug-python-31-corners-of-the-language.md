# python-31: some integers are rounded, a list's own indexing is lost, and deep code has no clear refusal

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_what_is_too_deep_or_has_its_own_indexing_is_refused_with_its_line`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** `np.floor`, `np.fmod` and `3 ** -n` rounded integers above 2^53. A list's subclass lost its `__getitem__` at an index
that differs between particles. 200 `elif`s raised a bare `RecursionError`.

**Cause.** Those functions made floats of integers, tables were copied by value, and the compiler is recursive.

**Fix.** Integers stay integers there, as in numpy 2. If `n` differs between particles, `3 ** -n` is an integer on one path and a float on
another, and so a float. The other two are refused with their line.

**Cost.** `np.floor`, `ceil`, `trunc` and `fmod` of integers are recorded as integers, and `np.fmod(n, 0)` fails the job.
