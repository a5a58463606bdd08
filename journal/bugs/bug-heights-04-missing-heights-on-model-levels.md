# heights-04: missing heights of the lowest model levels pass for the ground

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_missing_heights_of_the_lowest_model_levels_end_a_particle_among_them`
- Found by: an independent review

**Closed** before any release. Only levels that are labelled with pressures, heights or temperatures, and have no formula, may be missing under the ground.

**How it showed.** Particles took the wind of the lowest known level, or were lifted to it, and went on.

**Cause.** What is right for pressure levels was done on all levels.
