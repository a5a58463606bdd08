# science-07: horizontal diffusion pumps air out of valleys and onto mountains

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_over_random_mountains`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** After a week, the lowest 500 m held 0.10 of its air in valleys, and 2.8 over ridges.

**Cause.** A jump at constant pressure went into the hill, and the ground then lifted the particle. Nothing brought it down.

**Fix.** A jump that would end under the ground, or above a top level that follows the ground, is not made.

**Cost.** Other bits over terrain. Each jump reads the surface pressure; science-06 has the time.
