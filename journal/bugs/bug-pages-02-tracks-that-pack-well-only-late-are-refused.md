# pages-02: a job that fits is refused, if its long tracks pack far better late than early

- Class: other promise
- State: open
- Test: `tests/system/test_admission.py::test_long_tracks_that_pack_well_only_late_are_taken`
- Found by: a check of the documents against the program

**How it showed.** This is what the fix of [seventh-06](bug-seventh-06-submit-takes-a-job-ten-times-too-large.md) leaves. 500 tracks of 60,000 records take 18 bytes a record in their first tenth, and 4 after. `submit` says that they cannot fit on 300 MiB, though with `overcommit = true` they do.

Promise: P181 (`submit` refuses no job that fits).

**Cause.** Records beyond the sample count as packing like those in it.

**Fix.** One was tried: to count unseen records as shrinking all that they can. That took jobs ten times too large, which was seventh-06. Only tracing them tells the two jobs apart, and P192 allows no time for that.
