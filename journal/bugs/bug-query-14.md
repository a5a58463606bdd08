# query-14: many alike names cannot be exported

- Class: other promise
- State: open
- Test: `tests/bugs/query-14-alike-names-cannot-be-exported.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** A done job cannot be exported as NetCDF or Zarr, nor opened in Python, if 30 recorded names differ only outside ASCII.

Names in Greek, Cyrillic or Chinese of one length all become the same row of `_`. Each gets one more `recorded_` than the
last, so the 30th has over 255 characters, which neither format takes. `submit` accepts the job, and it is traced in full.

Promise: P271, P264 (1,024 recorded variables), P58, P68.

**Cause.** src/export/layout.cpp free_name repeats the prefix without bound.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
