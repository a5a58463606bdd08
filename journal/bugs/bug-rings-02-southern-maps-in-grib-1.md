# rings-02: a southern polar map in GRIB 1 may be turned half round

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_maps.py::test_a_grid_that_is_in_doubt`
- Found by: an independent review

**Closed** before any release, by refusing such maps, unknown centre flags, and a southern flag on a northern cone.

The WMO measures the spacing at the 60° parallel nearest to the map's pole, so 60° south was right, and ecCodes's 60° north is not. But NCEP's library adds 180° to the orientation
of a southern map in GRIB 1, and not in GRIB 2. So three readers give three sets of points, and nothing in a message says which its writer meant.
