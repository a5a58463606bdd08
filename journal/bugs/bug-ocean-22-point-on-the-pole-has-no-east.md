# ocean-22: a map's point on the pole gets an east that the file never gave

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_point_on_the_pole_that_has_no_longitude`
- Found by: a developer, following a lead of the review of meshes

**How it showed.** On a map or a rotated grid with a point on the pole, and winds east and north, paths near the pole were up to 800 km wrong.

**Cause.** The wind at a pole is east and north as seen from some meridian. Such a file does not say which, and the longitude that rounding gave the point was taken for it.

**Fix.** That point's horizontal wind is the mean of its neighbours', in pairs that face each other. Its own is used only if it has no such pair, or is at rest, as on land.

**Cost.** Other bits in the four cells round such a point, even where the file's meridian happened to be the one taken.
