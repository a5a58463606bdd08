# client-11: winds along a map on an ellipsoid are turned by up to 0.2 degrees

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_winds_along_a_map_of_the_ellipsoid`
- Found by: an independent test (client)

**How it showed.** One wind on WGS84, given along the map and as east and north, ends 1.9 km apart after 850 km.

**Cause.** Particles move on a sphere, with geodetic latitudes taken as its own. A map that is conformal on the ellipsoid is not so there.

**Fix.** `submit` finds from the points whether rows and columns cross at right angles on the ellipsoid, and not on the sphere. That also serves files that give no projection. The mesh keeps the answer, and the kernel weighs east against north by the two radii of curvature. The two winds now end within 50 m.

**Cost.** Such jobs have other bits, and earlier versions refuse to open them. Spherical grids keep theirs. A map that is not conformal, and a C-grid's fluxes, are still measured on the sphere.

**A test that was wrong.** `test_grib_maps.py` made the winds of its two ellipsoids along the skewed axes of the sphere, as the bug read them. It now turns them by PROJ's meridian convergence, with the same limits.
