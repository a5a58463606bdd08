# fourth-04: going on forgets that a keyword is one of numpy's truths

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourth-04-going-on-forgets-a-keywords-type.py`, expected to fail
- Found by: an independent test (fourth)

**How it showed.** Two regressions in what a Python physics' keywords hold.

A keyword that holds one of numpy's truths is Python's again in a job that goes on, so two legs differ from one run.
And a root of a negative number fails the job as it is put in a keyword, though the next line replaces it, unused.
Plain Python and 0.11.0 run that.

Promises: P73, and that going on gives the results of one run.

**Cause.** python/tidewright/language/program.py. _seed() gives a carried value its declared type, since the hidden keyword
"(types)" is not recorded. set() calls real() at once, and not when the step ends.

**Fix.** None yet. The plan is to carry the keywords' types from one job to the next.
