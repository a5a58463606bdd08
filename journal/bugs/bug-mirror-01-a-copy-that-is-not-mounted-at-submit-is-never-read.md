# mirror-01: a sound copy that is not mounted during `submit` is never read

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_wind_disks.py::test_sound_copies_that_come_after_submit_serve`
- Found by: an independent test

**How it showed.** The nodes had sound copies of a wind of over 2 GiB, on disks that were mounted only after `submit`. The job paused for its missing file, and then stayed paused for good (P98, P12). 0.16.0 does not have it: there the job goes on.

**Cause.** A node that has nothing at the path answers `SameFiles` with `Accepted`, in `src/control/file_matcher.cpp`. `has_copies` counts that as an original, so the job gets no checksums.

**Fix.** A node that lacks a file no longer counts as an original. `submit` takes checksums if no node has the original, or if one lacks a file that lies on a local disk, since only a copy can bring it there.

**Cost.** `submit` reads such a wind whole.
