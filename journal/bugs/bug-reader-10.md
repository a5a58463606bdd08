# reader-10: a file's own `healpix_order` is ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-10-healpix-order-of-the-whole-file-is-unheard.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A HEALPix file's own attribute `healpix_order` says "nested", as its cells are, and its `crs` says "ring". The conflict is not noticed.

Promises: P93, P187. It is the rest of rings-03.

**Cause.** src/dataset/cf/rings.cpp, order_of(), does not hear the attributes of the whole file once the grid_mapping has spoken.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
