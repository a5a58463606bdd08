# python-78: a time zone in a Dataset, and a dask DataFrame, raise errors that are not BadInput

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_time_zones_in_a_field_and_lazy_tables_of_seeds_are_bad_input`
- Found by: an independent tester of the clients

**How it showed.** A field whose times had a zone gave a TypeError, and seeds in a dask DataFrame an AttributeError. Nothing was traced.

**Cause.** xarray cannot write such times, and dask's index has no `names`.

**Fix.** Each is a BadInput that gives the remedy.

**Cost.** None.
