# large-wind-moved: a large wind's file that is moved and put back fails the job

- Class: other promise
- State: fixed in part: up to 2 GiB, and at any size with copies
- Test: `tests/system/test_wind_copies.py::test_a_file_that_keeps_its_bytes_serves_on`, whose largest case is expected to fail
- Found by: the project's own notes, as listed by an independent reading of 0.16.0

**How it showed.** `mv` there and back, `chmod` or `ln` failed a job on a wind of over 256 MiB.

**Cause.** They change the ctime, as an edit with `utime` does, and the job had no checksums.

**Fix.** `submit` takes checksums of files of up to 2 GiB. A larger wind without copies still fails the job, unless it has `pin = "bytes"`. [Checking copies](../checking-copies.md) shows why no fix can avoid reading it.
