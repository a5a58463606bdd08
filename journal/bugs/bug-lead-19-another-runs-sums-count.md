# lead-19: a job is done and verified with only another run's sums

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.TheSumsOfARunThatWasNeverConfirmedAreNoCopiesAndProveNothing`
- Found by: an independent test (lead)

**How it showed.** Two nodes held a run that was never confirmed, with the same records and other sums. With only those left the job was `done`, healthy and verified, and its grid could not be exported.

**Cause.** A run was told from another by its digest, which leaves out the sums.

**Fix.** A done job's record has a hash of its sums. If the stored ones differ, they are compared with the confirmed outcomes, stop counting, and are made again. Jobs with grids from 0.11.0 and before are always compared. `verify` compares each last leg with its outcome too.

**Cost.** One more field in the record, which older versions skip. Digests are unchanged.
