# link-13: a small Zarr wind gets no checksums

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_copies.py::test_a_small_wind_on_a_server_has_checksums_whatever_its_shape`
- Found by: an independent test of 0.16.0

**How it showed.** A store of 92 MiB with six small scalars was traced from a copy that differed.

**Cause.** Each array had an equal share of the 256 MiB.

**Fix.** The wind's total decides, for every format. Arrays beyond their share are pinned again, with checksums.
