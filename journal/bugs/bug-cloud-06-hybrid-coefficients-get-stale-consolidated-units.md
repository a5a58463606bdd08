# cloud-06: hybrid coefficients get stale consolidated units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_an_arrays_own_attributes_overrule_the_consolidated_copy`
- Found by: an independent test (cloud)

**How it showed.** The units of `hyam` were corrected after consolidation, and the job used the old ones.

**Cause.** Arrays that no attribute names were taken from the consolidated copy.

**Fix.** Only fields of three or more dimensions that nothing asks for are taken from it, and not even those when the wind is being chosen.

**Cost.** Up to four requests for each such array, 16 at a time. With no `wind` named, that is every array of the store.
