# python-26: branches that are not taken count against the limit on work

- Class: other promise
- State: fixed
- Test: `tests/unit/physics/program_test.cpp::Program.OnlyWhatALaneRunsCountsAsItsWork`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** A loop of 100,000 short turns failed as "50 million operations".

**Cause.** Each turn cost the whole length of the loop.

**Fix.** A particle that leaves a block within a loop is credited what it skips. The count is its own, and does not depend on its batch.

**Cost.** One more vector operation for a branch in a loop; `bench/python/run` showed no change beyond noise. An endless loop with a long
branch that is not taken runs longer before it fails.
