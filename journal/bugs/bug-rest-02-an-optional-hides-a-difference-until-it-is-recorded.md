# rest-02: with a `std::optional` in the State, a step that does not repeat is noticed only if `record` shows the difference at once

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-02-an-optional-hides-a-difference-until-it-is-recorded.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** With a std::optional in the State, steps that differ when repeated pass, as long as `record` does not show the difference at once.

The physics keeps a static counter, against the rules, which from halfway reaches the recorded mass one step later. The job is done
with other records than `reference` gives. In the control the State lacks the optional, and the job fails as it should.

Promises: P310, P2.

**Cause.** such a State's bytes cannot be compared, so Runner::same_outcome (src/physics/calls/runner.cpp) compares its records (lead-11).

**Fix.** None yet. The plan is to leave it, unless a way is found to compare only the bytes that have values.
