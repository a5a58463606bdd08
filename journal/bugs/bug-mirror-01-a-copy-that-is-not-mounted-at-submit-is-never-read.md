# mirror-01: a sound copy that is not mounted during `submit` is never read

- Class: hang or crash
- State: open
- Test: `tests/bugs/mirror-01-a-copy-that-is-not-mounted-at-submit-is-never-read.py`
- Found by: an independent test

**How it showed.** The nodes had sound copies of a wind of over 2 GiB, on disks that were mounted only after `submit`. The job paused for its missing file, and then stayed paused for good (P98, P12). 0.16.0 does not have it: there the job goes on.

**Cause.** A node that has nothing at the path answers `SameFiles` with `Accepted`, in `src/control/file_matcher.cpp`. `has_copies` counts that as an original, so the job gets no checksums.

**Why it is open.** No fix has been tried.
