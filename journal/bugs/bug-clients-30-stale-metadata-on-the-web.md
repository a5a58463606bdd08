# clients-30: stale consolidated metadata on a web server hides an array

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_stale_metadata_on_a_web_server_hides_no_coefficients`, `tests/system/test_absence.py::test_a_consolidated_store_needs_no_working_index`
- Found by: a developer, going through the limits of clients-09 and clients-11

**How it showed.** Hybrid levels passed for pressures, as their coefficients had been added after the store was consolidated. This was a part of clients-24.

**Cause.** A consolidated store on a web server was never listed.

**Fix.** It is listed, as those in folders and buckets are. A page that names none of its arrays is passed over, and so is a link that cannot be read, unless it has a telling name.

**Cost.** One more request for each such store at submission. If the server answers for its folder with 5xx or a page that is no index, there are eight, over 2.5 s; if it stays silent, they take 84 s.

**Review.** An independent tester found that the store is listed twice, so the cost is double: with a silent index, `submit` took 171 s and not 2.
