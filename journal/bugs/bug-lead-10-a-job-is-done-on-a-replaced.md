# lead-10: a job is done on a replaced wind of the same size and time

- Class: wrong answer
- State: fixed in part: in a wind of over 256 MiB, an edit that misses the sample is unseen
- Test: `tests/system/test_files_cluster.py`, `test_another_file_of_the_same_size_and_time_fails_the_job` and the three after it (that of a large file is expected to fail); `tests/system/test_faint_signs.py::test_a_store_with_no_room_for_each_chunks_sample`
- Found by: an independent test (lead)

**How it showed.** While a job was queued, its file was replaced by another forecast with the same size and time.

**Cause.** Only those two were compared.

**Fix.** `submit` keeps a checksum of every byte of each file or Zarr array that fits its even share of 256 MiB. Of the others it keeps one of 16 pieces of 256 bytes: of each file, and of each Zarr chunk unless its size differs from both its neighbours'. A node that finds another inode or ctime compares it, once.
Jobs of any size now have samples. Where chunks are pinned in groups, each group has one checksum of its chunks' samples. A mesh needs none: all its points are hashed.

The rest cannot be closed without reading the whole wind at `submit`. Take a byte that `submit` did not read, and two files A and B that differ only there. To submit A and then copy B over it, and to submit B and then restore B with `cp -p`, leave the same job, bytes, inode and ctime. The second must go on (P98).

**Cost.** `submit` reads up to 256 MiB, and so does a node with its own copy. Beyond that, sixteen small reads for each file or chunk, and up to 14 bytes in the job. Chunks are pinned in groups from some 75,000 on, where it was 130,000.
