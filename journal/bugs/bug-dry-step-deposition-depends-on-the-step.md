# dry-step: without turbulence, dry deposition depends on the step

- Class: wrong answer
- State: open
- Test: `tests/bugs/dry-step-deposition-depends-on-the-step.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** At 1 cm/s the simple boundary layer kept 0.46, 0.47 and 0.59 of the mass with steps of 2, 10 and 60 min. For dust of 16 µm, a backward run was 13% under the forward one at 10 min. Only the manual warns.

**Cause.** The loss is taken from the lowest 30 m once in a step, and that layer is refilled only between steps. See [the review](../dispersion-reviewed.md).

**Why it is open.** No fix has been tried.
