# rings-01: NCEP's maps in GRIB 1 are drawn on too small a sphere

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_maps.py::test_nceps_grid_212_in_grib_1_has_its_published_corners`
- Found by: an independent review

**Closed** before any release: a message of GRIB 1 from centre 7 gets a radius of 6,371.2 km.

GRIB 1 can name only a sphere of 6,367.47 km, and ecCodes uses that. NCEP's own library uses 6,371.2 km. The far corner of its grid 212 is published as 57.290° N, 49.385° W.
NCEP's radius gives that, and the other misses by 4.4 km. The tests had taken ecCodes for the truth. Other centres that use NCEP's software cannot be told apart, and keep GRIB's sphere.
