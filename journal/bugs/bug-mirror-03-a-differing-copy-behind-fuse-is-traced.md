# mirror-03: a differing copy behind FUSE is traced

- Class: wrong answer
- State: open
- Test: `tests/bugs/mirror-03-a-differing-copy-behind-fuse-is-traced.py`
- Found by: an independent test

**How it showed.** Each machine had a wind of over 2 GiB behind `rclone mount`, and one copy had a stretch of zeros, with its size and time kept. All nodes were there at `submit`. The job was done and passed `verify`, with about 1,400 of 5,000 ends wrong (P2, P97). 0.16.0 has it too, as noted-02, but `docs/on-trust.md` no longer lists it.

**Cause.** On FUSE, CIFS, 9P, FAT and exFAT, `identity_of_file` and `edition_of` go by the ctime alone. Where that is the mtime, every copy passes for the original, and even its sample is not compared. Only FUSE was tried.

**Why it is open.** No fix has been tried.
