# files-60: a surface pressure that has kept the names of its logarithm is exponentiated again

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_a_surface_pressure_may_keep_the_names_of_its_logarithm`
- Found by: an independent tester of the clients and readers

**How it showed.** With `sp` made by `np.exp(ds.lnsp)` or `cdo exp`, every particle ended as `missing_data`.

**Cause.** Those tools keep the `long_name`, and the names alone decided.

**Fix.** Where the names say logarithm, seven values of each file are read, and they decide. A pressure must then have a pressure's units. Files that differ in this are refused. If all seven are missing in every file, the names still decide.

**Cost.** `submit` reads up to seven pieces of each file that has such a variable.
