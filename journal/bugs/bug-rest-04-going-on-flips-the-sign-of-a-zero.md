# rest-04: going on can flip the sign of a zero, if a keyword is an int on one path and a float on another

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-04-going-on-flips-the-sign-of-a-zero.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A step leaves a keyword as the integer 0 on one path and as a float on another. In a job that goes on it is a float, so negating it
gives minus zero, and `atan2` gives -π where one run gives π.

Promises: P73, P87.

**Cause.** python/tidewright/language/program.py, _seed(). Which type a step left is not recorded, so the declared one is used (fourth-04).

**Fix.** None yet. The plan is to carry the keywords' types from one job to the next.
