# clients-22: a space after a Dataset's standard name hides it

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_pressure_for_each_point_shows_that_a_datasets_levels_are_nominal`, `tests/system/test_datasets.py::test_a_vertical_wind_is_found_by_a_standard_name_that_is_padded`
- Found by: an independent tester of the fixes to the clients

**How it showed.** With "air_pressure ", nominal levels passed for pressures, as in clients-06. With "upward_air_velocity ", the vertical wind was left out.

**Cause.** The program trims attributes, and the Python package did not.

**Fix.** It trims standard names.

**Cost.** None.

**Review.** An independent tester found that a standard name which is `bytes`, as h5py gives it, was not seen either. Every such attribute is now decoded first; the fix of python-38 would have written it as `b'...'`.
