# python-09: a particle's `radius=` becomes the Earth's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_keyword_is_not_taken_for_the_fields_key_of_that_name`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** With `@tw.physics(radius=1.0)`, `count=1, radius=2.0` traced on an Earth of 2 m.

**Cause.** Without seeds, the keywords were hidden from the check for such a clash.

**Fix.** A number whose name is both a keyword and a key of `[field]` is refused, with the way to give each.

**Cost.** One who meant the Earth's must say so in `changes`.
