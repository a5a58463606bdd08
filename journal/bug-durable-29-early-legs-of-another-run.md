# durable-29: early legs of a run that differed can pass for a done job's

- Class: wrong answer
- State: open
- Test: `tests/system/test_deeds.py::test_a_part_of_a_job_is_never_read_from_a_run_that_differed`

**How it showed.** An independent review let a job's first leg come out in two ways, and kept the files of the first from the cluster until the job was done. With those files put back beside
the true ones, `read --ids` gave their records, with exit 0.

**Cause.** Only a shard's last tally is confirmed, and a chunk does not name the one before it. So where one node's legs from two runs join up, nothing tells. It needs a physics that is not
deterministic, or wind that changes unseen while the job runs, and a difference that no node met.

**Fix.** In part (durable-27). A copy that stops short is compared with one that reaches the end, and gives way. That cannot help if the runs have joined on one disk, or the true copies are away.
`read` and `export` of the whole job check its digest, and `verify` finds copies that differ; a read of a part, or of a grid, has no such check. A cure needs each chunk to name the one before it, which is a new format of chunks.

**Cost.** None.
