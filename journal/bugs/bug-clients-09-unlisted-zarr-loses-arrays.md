# clients-09: a Zarr store that cannot be listed loses its land mask or its hybrid coefficients

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_arrays_that_nothing_names_are_found_in_a_store_that_is_hard_to_list`
- Found by: an independent tester of the clients

**How it showed.** With no consolidated metadata, particles crossed land and hybrid levels passed for pressures: if the index page answered
503, if the server had none, or if the path held a `[`.

**Cause.** Any failure to list was taken for a store with nothing else in it.

**Fix.** The path is escaped. A listing that fails for a cause that may pass refuses the job. If there is no listing to be had, the arrays
that matter are asked for by their usual names. A folder or a bucket is listed even if it has consolidated metadata, which may be stale. On
a web server with no index, or with stale metadata, an array of an unusual name that no attribute names is still unseen.

**Cost.** About 130 more requests for each store on a server with no index pages, 16 at a time, and a listing for each store in a folder or
a bucket.
