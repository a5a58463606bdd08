# client-11: winds along a map on an ellipsoid are turned by up to 0.2 degrees

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_winds_along_a_map_of_the_ellipsoid`, `test_winds_along_a_map_that_is_not_conformal`
- Found by: an independent test (client)

**How it showed.** One wind on WGS84, given along the map and as east and north, ends 1.9 km apart after 850 km.

**Cause.** Particles move on a sphere, with geodetic latitudes taken as its own. A map that is conformal on the ellipsoid is not so there.

**Fix.** `submit` finds from the points whether rows and columns cross at right angles on the ellipsoid, and not on the sphere. That also serves files that give no projection. The mesh keeps the answer, and the kernel weighs east against north by the two radii of curvature. The two winds now end within 50 m.

**Cost.** Such jobs have other bits, and earlier versions refuse to open them. Spherical grids keep theirs.

**A test that was wrong.** `test_grib_maps.py` made the winds of its two ellipsoids along the skewed axes of the sphere, as the bug read them. It now turns them by PROJ's meridian convergence, with the same limits.

**Later.** A map that is not conformal is square on neither figure, and its winds ended 1.9 km apart too. If the points are not square on the sphere, PROJ is now asked for the figure of the file's projection. Such points with no projection fit some map of either figure, so they are taken as the sphere's.

A C-grid's fluxes were suspected too, and are left as they are. On a Lambert map of WGS84, a flow along the rows kept to its row within 5 m over 860 km, and ended 0.35 km from the exact path on the ellipsoid. The same flow as east and north ended 2.0 km from it. The two differ because particles move on a sphere, and to turn the fluxes would send them through closed faces.
