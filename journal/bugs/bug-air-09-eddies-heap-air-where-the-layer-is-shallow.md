# air-09: eddies heap air where the boundary layer is shallow

- Class: wrong answer
- State: open
- Test: `tests/bugs/air-09-eddies-heap-air-where-the-layer-is-shallow.py`
- Found by: an independent test of 0.16.0

**How it showed.** On a grid of 2 km, with a convective layer of 500 to 1,500 m and no horizontal diffusion, well-mixed air ended at 0.07 to 2.1 of its mixing ratio (P88, P505, P506).

**Cause.** From reading: `Walk` has a horizontal diffusivity that grows with the depth, and no drift for that. `Step::move` keeps the height, so eddies carry particles sideways out through the top, and none back in.

**Why it is open.** No fix has been tried.
