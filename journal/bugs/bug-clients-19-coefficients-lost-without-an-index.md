# clients-19: a Zarr store on a server with no index still loses its hybrid coefficients

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_coefficients_are_asked_for_by_name_if_a_store_has_no_index`
- Found by: an independent tester of the fixes to the clients

**How it showed.** Hybrid levels passed for pressures if the coefficient was `b_half`, `bp`, `znu` or `c3h`, or if the folder answered with a landing page that had a link.

**Cause.** clients-09 asked for fewer names than the reader of levels knows, and took any page with a link for the index.

**Fix.** It asks for those names too. It also asks if the page lacks an array that has been found.

**Cost.** Seven more requests for such a store.
