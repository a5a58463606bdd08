# rest-05: a scan fails if a condition's keyword is complex for a moment

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_conditions_keyword_may_be_complex_until_it_ends`
- Found by: an independent test (rest)

**How it showed.** A condition puts the root of a negative number in a keyword, and the next line replaces it, unused. The scan fails.
Plain Python runs that, and so does a physics.

Promises: P178, P73.

**Cause.** python/tidewright/language/conditions.py, set() calls real() at once, and not when the condition ends (fourth-04).

**Fix.** Conditions and physics share python/tidewright/language/complex_keywords.py, which checks the keywords when the routine ends.

**Cost.** None.
