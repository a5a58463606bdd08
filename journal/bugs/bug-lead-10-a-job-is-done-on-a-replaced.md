# lead-10: a job is done on a replaced wind of the same size and time

- Class: wrong answer
- State: fixed in part: an edit that misses the sample is unseen, and a job of over 32,768 files or some 75,000 chunks has no room for samples
- Test: `tests/system/test_files_cluster.py`, `test_another_file_of_the_same_size_and_time_fails_the_job` and the two after it (`test_so_does_an_edit_of_one_value` is expected to fail)
- Found by: an independent test (lead)

**How it showed.** While a job was queued, its file was replaced by another forecast with the same size and time.

**Cause.** Only those two were compared.

**Fix.** `submit` keeps a checksum of 16 pieces of 256 bytes of each NetCDF or GRIB file on disk, and of each Zarr chunk unless its size differs from both its neighbours'. A node that finds another inode or ctime compares it, once.
A mesh needs none: all its points are hashed.

The rest cannot be closed. An edit outside the sample leaves only another inode or ctime, and so does a restored file, or a copy on another machine, which must not fail the job (P98). Only a hash of every byte tells them apart, and `submit` would have to read the whole wind.

**Cost.** Sixteen small reads for each such file or chunk at `submit`, and 7 or 11 bytes in the job.
