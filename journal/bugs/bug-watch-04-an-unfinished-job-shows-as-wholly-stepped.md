# watch-04: an unfinished job shows as wholly stepped

- Class: other promise
- State: fixed
- Test: `tests/unit/control/marks_test.cpp`, `Marks.AJobThatHasNotEndedIsNeverWhollyStepped`
- Found by: an independent test of 0.16.0

**How it showed.** Under a new coordinator, a job that was paused at its end had `share_stepped` 1.0 for some seconds.

**Cause.** With no forecast yet, `share_done` stood in, without the cap of 0.99.

**Fix.** The cap holds until the job ends.

**Cost.** None.
