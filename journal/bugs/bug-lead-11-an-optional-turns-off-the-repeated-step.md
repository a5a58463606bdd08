# lead-11: a `std::optional` in the State turns off the check that steps repeat

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_a_repeated_step_is_compared_whatever_else_the_state_holds`
- Found by: an independent test (lead)

**How it showed.** Row guest-01 (rest). One std::optional in a State turns off the comparison of all of it, so a physics that differs at every later step is done.

The physics keeps a static counter, against the rules, and from halfway adds it to a plain double that it records. The job is done with
other records than `reference` gives. In the control the State lacks the optional, which is never used, and the job fails as it should.

Promises: P310 (the job fails if a repeated step's State differs), P90, P2.

**Cause.** compared_bytes (include/tidewright/detail/entry.hpp) returns no byte at all if the State cannot be bit_cast at compile time, so
Runner::same_outcome (src/physics/calls/runner.cpp) compares nothing. Nothing warns of that.

**Fix.** If the bytes of such a State differ after a repeated step, both are recorded, and the records compared.

Comparing all its bytes is no option: an empty `std::optional` holds whatever was on the stack, and `test_guest.py` has a sound physics that would fail. A difference that `record` does not show is rest-02.

**Cost.** Two more calls of `record` for such a step.
