# lead-10: a job is done on a replaced wind of the same size and time

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_pins.py::test_a_large_file_that_keeps_its_size_and_time_is_noticed`
- Found by: an independent test (lead)

**How it showed.** While a job was queued, its file was replaced by another forecast with the same size and time.

**Cause.** Only those two were compared.

**Fix.** `submit` keeps a checksum of every byte of each file or Zarr array that fits its even share of 256 MiB. Of the others it keeps one of 16 pieces of 256 bytes: of each file, and of each Zarr chunk unless its size differs from both its neighbours'. A node that finds another inode or ctime compares it, once.
Jobs of any size now have samples. Where chunks are pinned in groups, each group has one checksum of its chunks' samples. A mesh needs none: all its points are hashed.

The rest cannot be closed without reading the whole wind at `submit`. Take a byte that `submit` did not read, and two files A and B that differ only there. To submit A and then copy B over it, and to submit B and then restore B with `cp -p`, leave the same job, bytes, inode and ctime. The second must go on (P98).

**Cost.** `submit` reads up to 256 MiB, and so does a node with its own copy. Beyond that, sixteen small reads for each file or chunk, and up to 14 bytes in the job. Chunks are pinned in groups from some 75,000 on, where it was 130,000.

**Closed in 0.14.0.** The argument above holds, so the second history no longer goes on: a large file whose ctime is later than `submit` stops the job, unless the job has `pin = "bytes"`. See [the design](../pinning-the-bytes.md).
