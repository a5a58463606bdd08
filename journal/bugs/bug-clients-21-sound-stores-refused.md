# clients-21: the checks of listings refuse sound stores

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_a_consolidated_store_may_hold_a_broken_array_that_nothing_needs`, `tests/system/test_absence.py::test_a_whole_index_may_be_sloppy_or_vary_in_size`, `tests/system/test_absence.py::test_coefficients_are_asked_for_by_name_if_a_store_has_no_index`
- Found by: an independent tester of the fixes to the clients

**How it showed.** These were refused: a consolidated store with an unrelated array half written, or a looping link; an index that never closes its list, or whose size varies; a store on a server that answers 500 for every folder. clients-09 and clients-11 brought this, and it was never released.

**Cause.** Each was taken for a fault that hides something.

**Fix.** Beside consolidated metadata, an unreadable array is passed over unless an attribute names it or it has a telling name. Two pages are alike if they have as many links and the same ending, but for digits. A list may stay open if the page has `</body>`, a length or chunks. A folder that answers 500 to the last try has no index.

**Cost.** A page with none of those three that leaves its list open is still refused, since a cut one has the same bytes; use braces. See also clients-24, and files-63, which refuses more such pages.
