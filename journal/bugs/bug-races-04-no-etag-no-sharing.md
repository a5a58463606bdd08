# races-04: from a server without ETags, a new job gets an earlier job's wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_nothing_is_shared_from_a_server_that_gives_no_stamp`
- Found by: the independent review of threads, caches and clocks in 0.4.0

**How it showed.** `latest.nc` was replaced by a forecast of the same size. While any other job on files ran, the new job got the old slabs.

**Cause.** Slabs and open files took a stamp of 0 for a pin.

**Fix.** Each time such an object is found it gets an edition at random, which is part of both identities, also through a Zarr store's chunks and joined GRIB files.

**Cost.** Jobs on such a server do not share their reading.
