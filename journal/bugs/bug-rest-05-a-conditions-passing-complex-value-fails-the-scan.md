# rest-05: a scan fails if a condition's keyword is complex for a moment

- Class: other promise
- State: open
- Test: `tests/bugs/rest-05-a-conditions-passing-complex-value-fails-the-scan.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A condition puts the root of a negative number in a keyword, and the next line replaces it, unused. The scan fails.
Plain Python runs that, and so does a physics.

Promises: P178, P73.

**Cause.** python/tidewright/language/conditions.py, set() calls real() at once, and not when the condition ends (fourth-04).

**Fix.** None yet. The plan is to check the keywords when the condition ends, as for a step.
