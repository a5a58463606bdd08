# science-04: a seed above the top hybrid level is accepted, and moved

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_seeds_above_the_top_hybrid_level`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** With only a model's lower levels, seeds at 300 and 200 hPa were both at 573 hPa after one step.

**Cause.** The top was taken to be `ap[0]`, without `b[0]` times the surface pressure.

**Fix.** `find_buried` tests the top level in the seed's own column, as it does the ground. It also tests an earlier job's particles against the new winds, with a slack of 0.1% for floats and packing. When rows are dropped from a release over a period, the rest get other times, so they are tested again.

**Cost.** Going on reads the surface pressure at the start; not measured.

**Mended after review.** One old particle outside the new winds refused the job, with no way round. With `outside = "drop"` such particles now stop at once, and keep their ids (`test_old_particles_outside_the_new_winds_stop_if_asked`).

**Review.** An independent review tried going on into winds with fewer levels and higher ground, on a cluster.
