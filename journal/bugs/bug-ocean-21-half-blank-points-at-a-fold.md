# ocean-21: a fold whose repeated points are blank is a slit

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_half_of_the_points_at_a_fold_are_blank`
- Found by: a developer, trying to break the fix of ocean-10

**How it showed.** If half of the fold's row had no longitudes and latitudes, particles ended as `left_domain` there, and seeds beside it were refused.

**Cause.** ocean-10 filled an empty copy of the currents, but not of the points. With one copy, the row met nothing, so no fold was found.

**Fix.** Such a row is a fold if it lies midway between the two halves of the row before it. A missing point at a fold is taken from its other copy.

**Cost.** None.
