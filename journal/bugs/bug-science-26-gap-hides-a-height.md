# science-26: a release whose height a gap hides starts at a random level

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_height_that_a_gap_hides_ends_the_particle`
- Found by: an independent review of the fixes

**How it showed.** With a fill value in the temperature under it, a release at 5,000 m started at 50 and at 390 hPa, and was traced to the end with exit 0. An independent review found it.

**Cause.** A particle whose height could not be found kept a z drawn from the whole column, in the belief that its first step would end it. That step need not sample the gap.

**Fix.** It ends at its release, as `missing_data`, unless `seed` gives it another z.

**Cost.** Other bits for such particles. A particle's flags have one more value.
