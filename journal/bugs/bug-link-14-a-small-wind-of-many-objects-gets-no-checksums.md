# link-14: a small wind of many objects gets no checksums

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_copies.py::test_a_small_wind_on_a_server_has_checksums_whatever_its_shape`
- Found by: an independent test of 0.16.0

**How it showed.** A wind of 1 MiB in 1,100 objects was traced, though a gateway gave other bytes for one.

**Cause.** Each remote object counted as 256 KiB at least.

**Fix.** Only bytes count.

**Cost.** One more request for each object of such a wind, at each `submit`.
