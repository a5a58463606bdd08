# mirror-03: a differing copy behind FUSE is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_disks.py::test_a_copy_whose_ctime_is_its_mtime_is_checked`
- Found by: an independent test

**How it showed.** Each machine had a wind of over 2 GiB behind `rclone mount`, and one copy had a stretch of zeros, with its size and time kept. All nodes were there at `submit`. The job was done and passed `verify`, with about 1,400 of 5,000 ends wrong (P2, P97). 0.16.0 has it too, as noted-02, but `docs/on-trust.md` no longer lists it.

**Cause.** On FUSE, CIFS, 9P, FAT and exFAT, `identity_of_file` and `edition_of` go by the ctime alone. Where that is the mtime, every copy passes for the original, and even its sample is not compared. Only FUSE was tried.

**Fix.** On those file systems, a file whose ctime is no later than its mtime has no identity, so `submit` takes checksums. A later ctime shows that the file system keeps one of its own. The test preloads what such a mount shows; the tester's FUSE server gave the same verdict.

**Cost.** `submit` reads such a wind whole, even if it is shared.
