# dry-step: without turbulence, dry deposition depends on the step

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_dry_deposition_does_not_depend_on_the_step`
- Found by: a reading of the journal of 0.16.0

**How it showed.** At 1 cm/s the simple boundary layer kept 0.46, 0.47 and 0.59 of the mass with steps of 2, 10 and 60 min. For dust of 16 µm, a backward run was 13% under the forward one at 10 min. Only the manual warns.

**Cause.** The loss is taken from the lowest 30 m once in a step, and that layer is refilled only between steps. See [the review](../dispersion-reviewed.md).

**Fix.** In a simple boundary layer, the loss is the one that gives continuous mixing's rate of decay. With no layer, diffusion and deposition take turns each minute near the ground. [The design](../well-mixed-on-slopes.md) has both, and what still needs short steps.

**Cost.** With `dry_velocity` and no layer, particles near the ground take a piece for each minute. A physics in C++ must call `allow_for_boundary_layer`.
