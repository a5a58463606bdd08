# spec-04: a staggered regular grid is half a cell off

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_codes.py::test_each_octet_of_the_header_in_turn`
- Found by: an independent test (spec)

**How it showed.** The offsets in the scanning mode were ignored.

**Cause.** Only maps were checked for them.

**Fix.** Every grid is, and one that is defined outside the file is refused too. The sweep of octets fails on the old code.

**Cost.** Such grids are newly refused.
