# filer-03: a map that PROJ does not know is taken for a sphere's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_declared_meanings.py`, `test_a_map_that_proj_does_not_know_keeps_its_figure`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** One wind on an azimuthal equidistant map of GRS80, given along the map and as east and north, ended 1.8 km apart after 860 km. That is 0.12°, and less near the map's centre. The file had its points, and the `crs_wkt` of a pyproj with PROJ 9.5. The program had PROJ 9.1. With CF's parameters alone, the two end within 20 m. Without the points the file is refused.

**Cause.** That WKT names the method EPSG 1125, which the older PROJ does not know. `is_of_an_ellipsoid()` (src/dataset/mesh/projection.cpp) answers no if PROJ cannot tell, so [client-11](bug-client-11-map-winds-on-an-ellipsoid.md) is back, and nothing is said.

**Fix in 0.14.0.** Where PROJ cannot tell, the WKT's own ellipsoid or the mapping's flattening does. With neither, the job is refused. See [the design](../declared-meanings.md).
