# lead-18: the grid of a run that was never confirmed is exported

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.TheSumsOfARunThatWasNeverConfirmedAreNoCopiesAndProveNothing`
- Found by: an independent test (lead)

**How it showed.** A done job's grid summed to 492, and later to 200, with exit 0.

**Cause.** A node gave the outcomes from any deed whose stamp had the job's digest, and that leaves out the sums.

**Fix.** The stamp now covers the sums. A `finished` deed of an older job with grids proves nothing; only a `done` one does.

**Cost.** None.
