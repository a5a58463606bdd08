# air-09: eddies heap air where the boundary layer is shallow

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_mixed_air_stays_mixed_on_slopes`
- Found by: an independent test of 0.16.0

**How it showed.** On a grid of 2 km, with a convective layer of 500 to 1,500 m and no horizontal diffusion, well-mixed air ended at 0.07 to 2.1 of its mixing ratio (P88, P505, P506).

**Cause.** `Walk` has a horizontal diffusivity that grows with the depth, and no drift for that. `Step::move` keeps the height, so eddies carry particles sideways out through the top, and none back in.

**Fix.** The column at a move's end is walked too, and the rule of Metropolis and Hastings chooses between the two. That also covers heat, stress, ground and wind that vary. [The design](../well-mixed-on-slopes.md) has the argument.

**Cost.** ETEX takes 1.5 times as long.
