# lead-10: a job is done on a replaced wind of the same size and time

- Class: wrong answer
- State: fixed in part: an edit that misses the sample is unseen, and so are Zarr chunks, separate mesh files, and jobs of over 32,768 files
- Test: `tests/system/test_files_cluster.py::test_another_file_of_the_same_size_and_time_fails_the_job`
- Found by: an independent test (lead)

**How it showed.** While a job was queued, its file was replaced by another forecast with the same size and time.

**Cause.** Only those two were compared.

**Fix.** `submit` keeps a checksum of 16 pieces of 256 bytes of each NetCDF or GRIB file on disk. A node that finds another inode or ctime compares it, once. To refuse on those two alone would fail restored files, and copies on other machines. To hash all would have `submit` read the whole wind.

**Cost.** Sixteen small reads whenever `submit` looks into a file, and seven bytes in the job. Samples of Zarr chunks would have `submit` open every one, and were not tried.
