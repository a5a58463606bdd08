# fourth-04: going on forgets that a keyword is one of numpy's truths

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_going_on_keeps_the_type_that_a_step_left` and the two after it
- Found by: an independent test (fourth)

**How it showed.** Two regressions in what a Python physics' keywords hold.

A keyword that holds one of numpy's truths is Python's again in a job that goes on, so two legs differ from one run.
And a root of a negative number fails the job as it is put in a keyword, though the next line replaces it, unused.
Plain Python and 0.11.0 run that.

Promises: P73, and that going on gives the results of one run.

**Cause.** python/tidewright/language/program.py. _seed() gives a carried value its declared type, since the hidden keyword
"(types)" is not recorded. set() calls real() at once, and not when the step ends.

**Fix.** A keyword that an earlier job brought gets the marks that every step leaves it with. If only some steps make it one of numpy's truths, and a result depends on that, going on fails and says why. A complex value in a keyword fails only if it is still there when the routine ends.

Recording the hidden keyword would be exact, but adds a column to results that were right. So one thing is left: a keyword that a step leaves as an int on one path and a float on another goes on with its declared type, which can change the sign of a negated zero.

**Cost.** Going on is refused in that one case. Programs may use one more function, `is_brought`.
