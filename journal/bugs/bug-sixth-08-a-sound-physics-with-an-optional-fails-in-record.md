# sixth-08: a sound physics with an optional fails in `record`

- Class: other promise
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_the_comparison_records_no_particle_that_never_was`
- Found by: an independent test (sixth)

**How it showed.** A C++ physics with a `std::optional` in its State asserted in `record` that State and position agree. The job failed, though 0.11.0 traced it.

**Cause.** The fix of lead-11 recorded the State from after a step with the position from before it.

**Fix.** The repeated step's end meets the ground and the edges as any other does, and is recorded there. If it has left the domain, nothing is recorded.

**Cost.** Such a State is not compared after the step with which a particle leaves.
