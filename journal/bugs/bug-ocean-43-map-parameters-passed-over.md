# ocean-43: a map's second meridian, or a parameter that is text, is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_maps.py::test_a_maps_parameters_are_not_passed_over`, `tests/system/test_ocean_maps.py::test_a_meridian_that_is_nan_is_none`
- Found by: an independent tester of the clients

**How it showed.** A polar stereographic map with `straight_vertical_longitude_from_pole = -45` and `longitude_of_projection_origin = 0` was turned by 45 degrees. One with `false_easting = "1000000"` lay 1,000 km off.

**Cause.** The first of the meridian's names that was present won. An attribute that is text has no numbers, and was taken for absent.

**Fix.** Meridians that differ are refused, on a polar map, or on another that lacks its own name for one. Text that is one number is read, and other text is refused. A parameter that is NaN counts as absent. Files with longitudes, WKT or a PROJ string are read as before.

**Cost.** A polar map whose `longitude_of_projection_origin` was the true one of the two now needs `projection`: it cannot be told from the other case. So does one with a stray meridian of 0 under the third name, and any map with text such as "Greenwich" or "0 m" for a parameter, even one that is not used, or with NaN for one that it needs.

**Review.** An independent tester found that a second meridian of NaN still won, as if it were 0, and the map lay 1,182 km off. The other meridian is now used. The tester's rare refusals of sound files stay, and are under Cost. A second tester found that a false origin of NaN had thereby become 0. That is refused again, as is such a prime meridian. So is a flattening of NaN that would leave a sphere, which a third tester found.
