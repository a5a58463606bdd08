# query-14: alike names cannot be exported

- Class: other promise
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_many_names_that_differ_only_outside_ascii_are_exported`
- Found by: an independent test (query)

**How it showed.** A job with 32 Cyrillic names of one length could not be exported as NetCDF or Zarr.

**Cause.** Each got one more `recorded_` than the last, beyond 255 bytes.

**Fix.** From 240 bytes, a name gets `recorded_N_` in place of them.

**Cost.** None.
