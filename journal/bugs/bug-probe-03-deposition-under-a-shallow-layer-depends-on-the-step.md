# probe-03: under a shallow layer, dry deposition depends on the step

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_dry_deposition_does_not_depend_on_the_step`
- Found by: an independent test

**How it showed.** With a simple boundary layer of 25 or 35 m, 10 m²/s and 1 cm/s, steps of an hour deposited 0.11 of the mass in six hours, and steps of 30 s 0.16 (P372). With no layer they agree. At 1 m²/s the loss is a sixth. This is what the fix of [dry-step](bug-dry-step-deposition-depends-on-the-step.md) leaves.

**Cause.** From reading: `diffusing_to_the_ground` gives brief pieces only if there is no layer at all. A layer of up to 30 m gets neither those nor `mixed_loss`, and a slightly deeper one is emptied within a step, and refilled from above only between steps.

**Fix.** A layer that is no deeper than 30 m and two jumps of diffusion gets brief pieces too. Each piece takes its share of the whole step's `mixed_loss`, since `BoundaryLayer` mixes once a step.

**Cost.** Particles within four jumps of such a layer take pieces of a minute, as they do with no layer. [The design page](../well-mixed-on-slopes.md) has the error that is left.
