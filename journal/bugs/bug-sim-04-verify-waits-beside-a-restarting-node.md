# sim-04: `verify` does not pass soon beside a holder that keeps restarting

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.VerifyDoesNotWaitForANodeThatKeepsRestarting`, and both seeds in `system/test_stalling_seeds.py`
- Found by: the simulator, seeds 6000000000711 and 6000000000956

**How it showed.** The job was done and read whole, but `verify` did not pass within three minutes. It has not been tried on real processes.

**Cause.** A node answered `Busy` in each of its lives, and never got further. `Verifier` took that for work in progress, and bore it for five minutes, for each of the deed, the chunks and the seeds.

Two earlier guesses were wrong: that the holder's seeds were never copied, and that in the second seed copies counted which could not be reread.

**Fix.** A holder counts as silent once its connection has broken three times over one request, with answers in between, and five seconds have passed. Its copies then do not count, so `verify` passes only if the others suffice.

**Cost.** If connections keep being reset while a needed holder is checking its disk, `verify` now exits 1 and names it, where it would have waited.
