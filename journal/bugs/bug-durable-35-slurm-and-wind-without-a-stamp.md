# durable-35: Slurm's script never traces wind from a server that gives no stamp

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py::test_wind_from_a_server_that_gives_no_stamp_is_traced_anew_each_time`
- Found by: an independent tester of the operator's tools

**How it showed.** Each allocation submitted the job, deleted it, and said that a file had changed meanwhile. None had.

**Cause.** The fixes of durable-15 and races-04 together. Such wind has a new edition each time it is found, so the fingerprints before and after `submit` never agreed.

**Fix.** The job that was submitted is traced and exported in any case. If the fingerprints differ it is not noted under either, and the script says so.

**Cost.** Such a job does not go on in a later allocation, but is traced anew. Going on would export the old job for a new forecast of the same size.
