# mirror-04: a short run on many years of hourly winds is refused

- Class: other promise
- State: fixed in part
- Test: `tests/system/test_short_cuts.py::test_the_names_of_an_archive_leave_room_for_its_times`, whose case `600` is expected to fail
- Found by: an independent test

**How it showed.** Three hours of `rk4` on 85 years of hourly winds in daily files were refused for a job of over 6 MiB, with advice that cannot help (P460, P264). So were 1,100 files of 730 hours. 0.16.0 does not have it: it submits both in under a second.

**Cause.** The job keeps all the times of the archive, at 8 bytes each, and up to 3 MiB of names whatever room is left. So link-12 returns from about 390,000 snapshots with many files, and from 790,000 with few.

**Fix.** The names of files that are left out get only the room that the times leave, so the 85 years are taken.

**Left.** From about 780,000 snapshots the times alone are too many. Storing them as runs changes the job's format, and was not tried. A narrower pattern is taken.
